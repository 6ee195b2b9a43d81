"""A chat, a JSON answer and a tool call with LangChain."""

import os
from typing import Annotated

from langchain_core.messages import HumanMessage
from langchain_core.tools import tool
from langchain_openai import ChatOpenAI
from pydantic import BaseModel, Field

BASE_URL = os.environ.get("OPENAI_BASE_URL", "http://127.0.0.1:8080/v1")
API_KEY = os.environ.get("OPENAI_API_KEY", "unused")
MODEL = os.environ.get("OPENAI_MODEL", "HuggingFaceTB/SmolLM2-135M-Instruct")

model = ChatOpenAI(base_url=BASE_URL, api_key=API_KEY, model=MODEL)


class Citation(BaseModel):
    case_name: str = Field(max_length=60)
    year: int = Field(ge=1700, le=2100)


@tool
def find_holding(case_name: Annotated[str, Field(max_length=60)]) -> str:
    """Return the holding of a court case."""
    return f"{case_name}: courts may strike down unconstitutional laws."


def run_chat():
    messages = []
    for question in ("What is a contract, in one sentence?", "Name one example."):
        messages.append(HumanMessage(question))
        messages.append(model.invoke(messages))
        print("Chat:", messages[-1].text)


def extract_citation():
    question = "Extract the citation as JSON: Marbury v. Madison, 5 U.S. 137 (1803)."
    print("Citation:", model.with_structured_output(Citation).invoke(question))


def call_tool():
    question = HumanMessage("What did Marbury v. Madison hold? Be brief.")
    reply = model.bind_tools([find_holding], tool_choice="required").invoke([question])
    results = [find_holding.invoke(call) for call in reply.tool_calls]
    for result in results:
        print("Tool result:", result.text)
    print("Answer:", model.bind_tools([find_holding]).invoke([question, reply, *results]).text)


if __name__ == "__main__":
    run_chat()
    extract_citation()
    call_tool()
