"""The dashboard in a real browser, through the crash of a worker."""

from playwright.async_api import expect

from tests.browser import open_page, requires_browser, submit_text


@requires_browser
async def test_answer_continues_through_a_worker_crash(cluster):
    fields = {"seed": 1, "ignore_eos": True, "max_tokens": 200}

    async def override_fields(route):
        await route.continue_(post_data=route.request.post_data_json | fields)

    async with open_page(cluster.gateways[0]) as page:
        await page.route("**/v1/chat/completions", override_fields)
        await submit_text(page, "#prompt", "Hello")
        await expect(page.locator(".assistant")).not_to_be_empty()
        # One worker of each copy of the pipeline, so that the session's route is affected.
        names = ("worker-0", "worker-3")
        for name in names:
            cluster.inject_fault("kill", name)
        assert "streaming" in await page.text_content("#chat-status")
        await expect(page.locator(".worker.down strong")).to_have_text(names)
        await expect(page.locator("mark[data-label='worker-0 unreachable']")).to_be_attached()
        await expect(page.locator("#events")).to_contain_text("sessions continue on worker-2")
        await expect(page.locator("#recovery")).to_contain_text("there is no spare")
        for name in names:
            cluster.inject_fault("restart", name)
        await expect(page.locator("#chat-status")).to_have_text("200 tokens, finished (length)")
        await expect(page.locator("#state")).to_have_text("healthy")
        answer = await page.text_content(".assistant")

    body = fields | {"messages": [{"role": "user", "content": "Hello"}]}
    _, expected = cluster.send_request("POST", "/v1/chat/completions", body)
    assert answer == expected["choices"][0]["message"]["content"]
