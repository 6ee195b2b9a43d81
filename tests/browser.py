"""Drives the system's Chromium. Playwright's own browser download is not needed."""

import contextlib
import shutil

import pytest
from playwright.async_api import async_playwright, expect

BROWSER_NAMES = ("chromium", "chromium-browser", "google-chrome")
BROWSER_PATH = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)

requires_browser = pytest.mark.skipif(not BROWSER_PATH, reason=f"PATH has none of {BROWSER_NAMES}")

expect.set_options(timeout=60_000)


@contextlib.asynccontextmanager
async def open_page(url):
    """Fail on an uncaught exception, a policy violation or a request to another origin."""
    errors, messages, request_urls = [], [], []
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=BROWSER_PATH) as browser,
    ):
        page = await browser.new_page(viewport={"width": 1400, "height": 820})
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        page.on("request", lambda request: request_urls.append(request.url))
        await page.goto(url)
        yield page
    assert errors == []
    assert [text for text in messages if "Content Security Policy" in text] == []
    assert [other for other in request_urls if not other.startswith(f"{url}/")] == []


async def submit_text(page, selector, text):
    await page.fill(selector, text)
    await page.press(selector, "Enter")
