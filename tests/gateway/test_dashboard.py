"""The dashboard against fake coordinators. tests/system/test_dashboard.py has a real failure."""

from urllib.parse import urlsplit

from playwright.async_api import expect

from splitserve.gateway.monitoring.dashboard_routes import STATIC_FILES
from tests.browser import open_page, requires_browser, submit_text
from tests.gateway.harness import read_error
from tests.gateway.helpers import fail_worker
from tests.helpers import wait_until

DISTANCE_FROM_END = "list => list.scrollHeight - list.scrollTop - list.clientHeight"
MARKUP = "<img src=x><b>é€</b>&amp;"


async def test_only_the_static_files_need_no_key(harness):
    url = harness.start_gateway(api_keys=["alpha"])
    assert {"/", "/dashboard/main.js"} <= STATIC_FILES.keys()
    for path in STATIC_FILES:
        response = await harness.send_request("GET", path, url)
        assert response.status == 200 and await response.read()
        policy = response.headers["Content-Security-Policy"]
        assert policy.startswith("default-src 'none'") and "unsafe" not in policy
    for path in ("/activity", "/dashboard/", "/dashboard/..%2Fstatus"):
        response = await harness.send_request("GET", path, url)
        assert await read_error(response) == (401, "invalid_api_key")


@requires_browser
async def test_page_asks_for_the_key_and_shows_markup_as_text(harness):
    harness.log.scripted_ids = [*MARKUP.encode(), *harness.tokenizer.eos_token_ids]
    async with open_page(harness.start_gateway(api_keys=["alpha"])) as page:
        await submit_text(page, "#key", "beta")
        await expect(page.locator("#key-error")).to_be_visible()
        assert "worker-0" not in await page.content()
        await submit_text(page, "#key", "alpha")
        await submit_text(page, "#prompt", MARKUP)
        status = harness.active.status
        status.workers[0].state = "down"
        status.reason = status.workers[0].detail = MARKUP
        for selector in (".user", ".assistant", "#reason", ".worker.down", "#events"):
            await expect(page.locator(selector)).to_contain_text(MARKUP)
        assert await page.locator("main img, b").count() == 0


@requires_browser
async def test_chat_resumes_inside_a_character_after_a_gateway_restart(harness):
    harness.log.scripted_ids = [*"ab€cd".encode(), *harness.tokenizer.eos_token_ids]
    harness.log.position_limit = 3
    async with open_page(harness.url) as page:
        await submit_text(page, "#prompt", "Hello")
        await expect(page.locator("#chat-status")).to_contain_text("3 tokens")
        await harness.stop_gateway(harness.url)
        await expect(page.locator("#chat-status")).to_contain_text("retrying")
        await expect(page.locator("#state")).to_have_text("disconnected")
        harness.continue_generation()
        harness.start_gateway(port=urlsplit(harness.url).port)
        await expect(page.locator("#chat-status")).to_contain_text("finished")
        await expect(page.locator("#state")).to_have_text("healthy")
        assert await page.text_content(".assistant") == "ab€cd"
    assert len(harness.log.sessions) == 1


@requires_browser
async def test_chat_shows_an_error_and_a_pause_and_cancels_on_stop(harness):
    harness.active.pause_reason = "shard 0 has no live copy"
    async with open_page(harness.url) as page:
        await submit_text(page, "#prompt", "?" * 10_000)
        await expect(page.locator("#messages [role=alert]")).to_contain_text("context")
        await page.fill("#max-tokens", "10")
        await submit_text(page, "#prompt", "Hello")
        await expect(page.locator("#chat-status")).to_contain_text("paused: shard 0 has no")
        await page.click("#stop")
        [session] = harness.log.sessions.values()
        await wait_until(lambda: session.finish_reason == "cancelled")
        await expect(page.locator("#send")).to_be_enabled()


@requires_browser
async def test_view_follows_the_answer_through_a_banner_until_the_user_scrolls_up(harness):
    harness.log.scripted_ids, harness.log.position_limit = list(b"a\n" * 200), 200
    async with open_page(harness.url) as page:
        messages, chat_status = page.locator("#messages"), page.locator("#chat-status")
        await submit_text(page, "#prompt", "Hello")
        await expect(chat_status).to_contain_text("200 tokens")
        fail_worker(harness.active.status, 0)
        await expect(page.locator("#remedies")).to_contain_text("worker-0: connection refused; re")
        harness.log.position_limit = 300
        await expect(chat_status).to_contain_text("300 tokens")
        assert await messages.evaluate(DISTANCE_FROM_END) <= 1
        await page.set_viewport_size({"width": 1400, "height": 600})
        await expect(page.locator("#send")).to_be_in_viewport()
        await messages.evaluate(
            "list => new Promise(resolve => { list.onscroll = resolve; list.scrollTop = 0; })"
        )
        harness.log.position_limit = 400
        await expect(chat_status).to_contain_text("400 tokens")
        assert await messages.evaluate("list => list.scrollTop") == 0


@requires_browser
async def test_pause_is_shown_as_a_stall_and_stop_needs_no_coordinator(harness):
    harness.log.position_limit = 3
    async with open_page(harness.url) as page:
        await submit_text(page, "#prompt", "Hello")
        await expect(page.locator("#chat-status")).to_contain_text("3 tokens")
        harness.active.crash()
        harness.standby.crash()
        await expect(page.locator("#stall")).to_contain_text("stalled for")
        await expect(page.locator(".node.down")).to_have_count(2)
        async with page.expect_response("**/cancel") as cancellation:
            await page.click("#stop")
            await expect(page.locator("#send")).to_be_enabled()
            assert not cancellation.is_done()
        await (await cancellation.value).finished()
        assert await page.text_content("#chat-status") == "3 tokens, stopped"


@requires_browser
async def test_failed_message_is_retried_on_a_narrow_screen(harness):
    harness.active.refusal_code = "internal_error"
    harness.log.scripted_ids = [*b"ok", *harness.tokenizer.eos_token_ids]
    async with open_page(harness.url) as page:
        await page.set_viewport_size({"width": 320, "height": 640})
        await submit_text(page, "#prompt", "Hello")
        await expect(page.locator("#chat-status")).to_have_text("failed")
        harness.active.refusal_code = None
        await page.click("#retry")
        await expect(page.locator("#messages p")).to_have_text(["Hello", "ok"])
        await expect(page.locator(".shard")).to_contain_text("Shard 0")
        button, form = [await page.locator(name).bounding_box() for name in ("#send", "#chat-form")]
        assert button["x"] + button["width"] <= form["x"] + form["width"]
        assert await page.evaluate("document.documentElement.scrollWidth") == 320
