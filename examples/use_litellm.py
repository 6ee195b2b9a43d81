"""A chat, a JSON answer and a tool call with LiteLLM."""

import functools
import json
import os

os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"  # Otherwise the import downloads a price list.

import litellm
from pydantic import BaseModel, Field

BASE_URL = os.environ.get("OPENAI_BASE_URL", "http://127.0.0.1:8080/v1")
API_KEY = os.environ.get("OPENAI_API_KEY", "unused")
MODEL = os.environ.get("OPENAI_MODEL", "HuggingFaceTB/SmolLM2-135M-Instruct")
FIND_HOLDING = {
    "name": "find_holding",
    "description": "Return the holding of a court case.",
    "parameters": {
        "type": "object",
        "properties": {"case_name": {"type": "string", "maxLength": 60}},
        "required": ["case_name"],
    },
}

complete_chat = functools.partial(
    litellm.completion, model=f"openai/{MODEL}", api_base=BASE_URL, api_key=API_KEY
)


class Citation(BaseModel):
    case_name: str = Field(max_length=60)
    year: int = Field(ge=1700, le=2100)


def find_holding(case_name):
    return f"{case_name}: courts may strike down unconstitutional laws."


def run_chat():
    messages = []
    for question in ("What is a contract, in one sentence?", "Name one example."):
        messages.append({"role": "user", "content": question})
        messages.append(complete_chat(messages=messages).choices[0].message)
        print("Chat:", messages[-1].content)


def extract_citation():
    question = "Extract the citation as JSON: Marbury v. Madison, 5 U.S. 137 (1803)."
    messages = [{"role": "user", "content": question}]
    reply = complete_chat(messages=messages, response_format=Citation).choices[0].message
    print("Citation:", Citation.model_validate_json(reply.content))


def call_tool():
    messages = [{"role": "user", "content": "What did Marbury v. Madison hold? Be brief."}]
    tools = [{"type": "function", "function": FIND_HOLDING}]
    reply = complete_chat(messages=messages, tools=tools, tool_choice="required").choices[0].message
    messages.append(reply)
    for call in reply.tool_calls:
        result = find_holding(**json.loads(call.function.arguments))
        print("Tool result:", result)
        messages.append({"role": "tool", "tool_call_id": call.id, "content": result})
    print("Answer:", complete_chat(messages=messages, tools=tools).choices[0].message.content)


if __name__ == "__main__":
    run_chat()
    extract_citation()
    call_tool()
