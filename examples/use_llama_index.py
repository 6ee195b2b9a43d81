"""A chat, a JSON answer and a tool call with LlamaIndex."""

import os
from typing import Annotated

from llama_index.core import PromptTemplate
from llama_index.core.llms import ChatMessage
from llama_index.core.tools import FunctionTool
from llama_index.llms.openai_like import OpenAILike
from pydantic import BaseModel, Field

BASE_URL = os.environ.get("OPENAI_BASE_URL", "http://127.0.0.1:8080/v1")
API_KEY = os.environ.get("OPENAI_API_KEY", "unused")
MODEL = os.environ.get("OPENAI_MODEL", "HuggingFaceTB/SmolLM2-135M-Instruct")

# OpenAILike assumes that a server has no chats, tools or JSON schemas.
model = OpenAILike(
    api_base=BASE_URL,
    api_key=API_KEY,
    model=MODEL,
    is_chat_model=True,
    is_function_calling_model=True,
    should_use_structured_outputs=True,
)


class Citation(BaseModel):
    case_name: str = Field(max_length=60)
    year: int = Field(ge=1700, le=2100)


def find_holding(case_name: Annotated[str, Field(max_length=60)]) -> str:
    """Return the holding of a court case."""
    return f"{case_name}: courts may strike down unconstitutional laws."


def run_chat():
    messages = []
    for question in ("What is a contract, in one sentence?", "Name one example."):
        messages.append(ChatMessage(question))
        messages.append(model.chat(messages).message)
        print("Chat:", messages[-1].content)


def extract_citation():
    prompt = PromptTemplate("Extract the citation as JSON: {text}")
    text = "Marbury v. Madison, 5 U.S. 137 (1803)."
    print("Citation:", model.structured_predict(Citation, prompt, text=text))


def call_tool():
    tools = [FunctionTool.from_defaults(find_holding)]
    messages = [ChatMessage("What did Marbury v. Madison hold? Be brief.")]
    response = model.chat_with_tools(tools, chat_history=messages, tool_required=True)
    messages.append(response.message)
    for call in model.get_tool_calls_from_response(response):
        result = find_holding(**call.tool_kwargs)
        print("Tool result:", result)
        fields = {"tool_call_id": call.tool_id}
        messages.append(ChatMessage(result, role="tool", additional_kwargs=fields))
    print("Answer:", model.chat_with_tools(tools, chat_history=messages).message.content)


if __name__ == "__main__":
    run_chat()
    extract_citation()
    call_tool()
