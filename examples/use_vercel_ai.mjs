// A chat, a JSON answer and a tool call with the Vercel AI SDK, which uses the Responses API.

import { createOpenAI } from "@ai-sdk/openai";
import { generateText, Output, stepCountIs, streamText, tool } from "ai";
import { z } from "zod";

const provider = createOpenAI({
  baseURL: process.env.OPENAI_BASE_URL ?? "http://127.0.0.1:8080/v1",
  apiKey: process.env.OPENAI_API_KEY ?? "unused",
});
const model = provider(process.env.OPENAI_MODEL ?? "HuggingFaceTB/SmolLM2-135M-Instruct");

const citationSchema = z.object({
  caseName: z.string().max(60),
  year: z.number().int().min(1700).max(2100),
});

const findHolding = tool({
  description: "Return the holding of a court case.",
  inputSchema: z.object({ caseName: z.string().max(60) }),
  execute: ({ caseName }) => `${caseName}: courts may strike down unconstitutional laws.`,
});

async function runChat() {
  const messages = [];
  for (const question of ["What is a contract, in one sentence?", "Name one example."]) {
    messages.push({ role: "user", content: question });
    const result = streamText({ model, messages });
    console.log("Chat:", await result.text);
    messages.push(...(await result.response).messages);
  }
}

async function extractCitation() {
  const { output } = await generateText({
    model,
    prompt: "Extract the citation as JSON: Marbury v. Madison, 5 U.S. 137 (1803).",
    output: Output.object({ schema: citationSchema }),
  });
  console.log("Citation:", output);
}

async function callTool() {
  const { steps, text } = await generateText({
    model,
    prompt: "What did Marbury v. Madison hold? Be brief.",
    tools: { findHolding },
    prepareStep: ({ stepNumber }) => ({ toolChoice: stepNumber === 0 ? "required" : "auto" }),
    stopWhen: stepCountIs(2),
  });
  for (const result of steps[0].toolResults) {
    console.log("Tool result:", result.output);
  }
  console.log("Answer:", text);
}

await runChat();
await extractCitation();
await callTool();
