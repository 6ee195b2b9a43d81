"""A chat, a JSON answer and a tool call with the openai SDK."""

import os

from openai import OpenAI, pydantic_function_tool
from pydantic import BaseModel, Field

BASE_URL = os.environ.get("OPENAI_BASE_URL", "http://127.0.0.1:8080/v1")
API_KEY = os.environ.get("OPENAI_API_KEY", "unused")
MODEL = os.environ.get("OPENAI_MODEL", "HuggingFaceTB/SmolLM2-135M-Instruct")

client = OpenAI(base_url=BASE_URL, api_key=API_KEY)


class Citation(BaseModel):
    case_name: str = Field(max_length=60)
    year: int = Field(ge=1700, le=2100)


class FindHolding(BaseModel):
    """Return the holding of a court case."""

    case_name: str = Field(max_length=60)


def find_holding(case_name):
    return f"{case_name}: courts may strike down unconstitutional laws."


def run_chat():
    messages = []
    for question in ("What is a contract, in one sentence?", "Name one example."):
        messages.append({"role": "user", "content": question})
        with client.chat.completions.stream(model=MODEL, messages=messages) as stream:
            messages.append(stream.get_final_completion().choices[0].message)
        print("Chat:", messages[-1].content)


def extract_citation():
    question = "Extract the citation as JSON: Marbury v. Madison, 5 U.S. 137 (1803)."
    completion = client.chat.completions.parse(
        model=MODEL, messages=[{"role": "user", "content": question}], response_format=Citation
    )
    print("Citation:", completion.choices[0].message.parsed)


def call_tool():
    messages = [{"role": "user", "content": "What did Marbury v. Madison hold? Be brief."}]
    tools = [pydantic_function_tool(FindHolding, name="find_holding")]
    completion = client.chat.completions.parse(
        model=MODEL, messages=messages, tools=tools, tool_choice="required"
    )
    messages.append(completion.choices[0].message)
    for call in completion.choices[0].message.tool_calls:
        result = find_holding(call.function.parsed_arguments.case_name)
        print("Tool result:", result)
        messages.append({"role": "tool", "tool_call_id": call.id, "content": result})
    completion = client.chat.completions.create(model=MODEL, messages=messages, tools=tools)
    print("Answer:", completion.choices[0].message.content)


if __name__ == "__main__":
    run_chat()
    extract_citation()
    call_tool()
