"""Uses the approvers' page in Chromium, as two approvers would.

Usage: approvers_page.py ENDPOINT CERTIFICATE_HASH FIRST_TOKEN SECOND_TOKEN [--reviews | --searches | --late-replies]

The cluster has the pending approvals that approvers_page.rs creates. With LEAFSIGN_SCREENSHOTS set to a
directory, it saves a screenshot of each step there. An option selects the cases in which the page must not
show a false result. They run `leafsign` as an admin, and need the team's token in REQUESTER_TOKEN.
"""

import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

from playwright.sync_api import (
    Browser,
    Error,
    FilePayload,
    Page,
    Route,
    expect,
    sync_playwright,
)

MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"
TIMEOUT_MS = 90_000
CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
]


def save_screenshot(page: Page, name: str) -> None:
    if directory := os.environ.get("LEAFSIGN_SCREENSHOTS"):
        page.screenshot(path=f"{directory}/{name}.png", full_page=True)


def open_page(browser: Browser, endpoint: str, errors: list[str]) -> Page:
    page = browser.new_page(viewport={"width": 1200, "height": 800})
    page.set_default_timeout(TIMEOUT_MS)
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", lambda message: errors.append(message.text) if "Security Policy" in message.text else None)
    page.clock.install()
    page.goto(endpoint)
    return page


def log_in(page: Page, token: str) -> None:
    page.get_by_label("Token", exact=True).fill(token)
    page.get_by_role("button", name="Log in").click()


def assert_markup_is_text(page: Page, selector: str) -> None:
    expect(page.locator(selector)).to_contain_text(MARKUP)
    expect(page.locator(f"{selector} img, {selector} b")).to_have_count(0)


def run_command(arguments: str, token: str | None = None) -> Any:
    """Returns the JSON document, also of a command that fails."""
    environment = os.environ | ({"LEAFSIGN_TOKEN": token} if token else {})
    command = ["leafsign", "--json", *arguments.split()]
    return json.loads(subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=False).stdout)


def click_button(page: Page, name: str) -> None:
    page.get_by_role("button", name=name, exact=True).click()


def open_review(page: Page, text: str) -> None:
    page.locator("article", has_text=text).get_by_role("button").click()
    expect(page.locator("dialog")).to_be_visible()


def choose_files(page: Page, contents: dict[str, bytes]) -> None:
    files = [FilePayload(name=name, mimeType="text/plain", buffer=content) for name, content in contents.items()]
    page.locator("dialog input").set_input_files(files)


def review_release(page: Page) -> None:
    page.locator("article", has_text="Sign 12 messages").get_by_role("button", name="Review").click()
    # The list of approvals has only the first ten.
    expect(page.locator("dialog li")).to_have_count(12)


def check_first_approver(page: Page, token: str) -> None:
    log_in(page, "0" * 64)
    expect(page.get_by_role("alert")).to_contain_text("unknown, expired or revoked")
    save_screenshot(page, "login")
    log_in(page, token)
    expect(page.locator("#identity")).to_contain_text("alice")
    expect(page.locator("article")).to_have_count(2)
    assert_markup_is_text(page, "#approval-list")
    expect(page.locator("#approval-list")).to_contain_text("boot<U+202E>nib.exe")
    save_screenshot(page, "approvals")

    review_release(page)
    choose_files(page, {"own.bin": b"image 1", "other.bin": b"another image"})
    expect(page.locator("dialog")).to_contain_text("NOT in this request: other.bin")
    expect(page.locator("dialog")).to_contain_text("Your files match 1 of 12 messages.")
    expect(page.locator("dialog .matched")).to_contain_text("image-1.bin")
    save_screenshot(page, "review")
    page.get_by_role("button", name="Approve", exact=True).click()
    expect(page.locator("#vote-result")).to_contain_text("needs 1 more")
    release = page.locator("article", has_text="Sign 12 messages")
    expect(release.get_by_role("button")).to_have_text("Details")

    page.get_by_role("button", name="Review").click()
    assert_markup_is_text(page, "dialog")
    page.get_by_role("button", name="Reject").click()
    expect(page.locator("#vote-result")).to_have_text("The request is rejected.")


def check_second_approver(page: Page, token: str) -> None:
    log_in(page, token)
    review_release(page)
    expect(page.locator("dialog")).to_contain_text("Approved byalice")
    page.get_by_role("button", name="Approve", exact=True).click()
    expect(page.locator("#vote-result")).to_have_text("The request is approved.")
    expect(page.locator("#approval-list")).to_have_text("No request waits for approval.")


def check_keys(page: Page) -> None:
    page.get_by_role("link", name="Keys").click()
    expect(page.locator("#key-rows tr")).to_have_count(2)
    save_screenshot(page, "keys")
    page.get_by_label("Filter by name").fill("KEY")
    # Of 1,024 leaves, 128 are set aside for a recovery and 150 are spent.
    expect(page.locator("#key-rows td").nth(3)).to_have_text("746")
    expect(page.locator("#key-rows tr")).to_have_count(1)


def check_audit_log(page: Page) -> None:
    page.get_by_role("link", name="Audit log").click()
    rows = page.locator("#audit-rows tr")
    expect(rows).to_have_count(100)
    page.get_by_role("button", name="Load later records").click()
    expect(rows.last).to_contain_text("bob")

    page.get_by_label("Request ID").fill("annotated")
    page.get_by_role("button", name="Search").click()
    expect(rows).to_have_count(1)
    assert_markup_is_text(page, "#audit-rows")
    save_screenshot(page, "audit")
    page.get_by_label("Digest of the file").fill("xyz")
    page.get_by_role("button", name="Search").click()
    expect(page.get_by_role("alert")).to_contain_text("64 hexadecimal digits")


def check_policy(page: Page) -> None:
    """The browser must refuse markup even from a faulty script."""
    script = "() => { try { document.body.innerHTML = '<b>' } catch (error) { return error.message } }"
    assert "TrustedHTML" in page.evaluate(script)
    page.get_by_role("button", name="Log out").click()
    expect(page.get_by_role("button", name="Log in")).to_be_visible()
    assert page.evaluate("() => sessionStorage.length") == 0


def check_file_choices(page: Page) -> None:
    review_release(page)
    dialog, contents = page.locator("dialog"), {f"{index}.bin": b"image %d" % index for index in range(12)}
    choose_files(page, contents)
    expect(dialog.locator(".notice.success")).to_have_text("Your files match 12 of 12 messages.")
    choose_files(page, contents | {"7.bin": b"altered"})
    expect(dialog).to_contain_text("NOT in this request: 7.bin")
    expect(dialog).to_contain_text("Your files match 11 of 12 messages.")
    expect(dialog.locator(".matched")).to_have_count(11)
    expect(dialog.locator(".unmatched-list bdi")).to_have_text(["image-7.bin"])
    save_screenshot(page, "mismatch")
    # Unlike buffers, paths go through the browser, which reports no change if they are the same.
    for content, expected_count in [(b"image 0", 1), (b"rebuilt", 0), (b"image 0", 1)]:
        Path("own.bin").write_bytes(content)
        page.locator("dialog input").set_input_files("own.bin")
        expect(dialog).to_contain_text(f"Your files match {expected_count} of 12 messages.")
    expect(dialog).to_contain_text("Compared: own.bin")
    with Path("large.bin").open("wb") as file:
        file.truncate(5 << 30)
    page.locator("dialog input").set_input_files("large.bin")
    expect(dialog.get_by_text("cannot read these files")).to_be_in_viewport()
    expect(dialog.locator(".matched")).to_have_count(0)
    click_button(page, "Close")


def request_approval(name: str) -> str:
    digest = hashlib.sha256(name.encode()).hexdigest()
    return str(run_command(f"approval request --key rom {digest}={name}", os.environ["REQUESTER_TOKEN"])["id"])


def pause_clock(page: Page) -> None:
    """On a busy machine, the chosen time can have passed when the page gets it."""
    while True:
        try:
            page.clock.pause_at(page.evaluate("() => Date.now()") / 1000 + 1)
            return
        except Error as error:
            if "Cannot fast-forward to the past" not in error.message:
                raise


def check_votes(page: Page, other_token: str) -> None:
    dialog, result = page.locator("dialog"), page.locator("#vote-result")
    names = ["rejected", "completed", "own\u3164\ufe0f", "void"]
    rejected_id, completed_id, own_id, void_id = (request_approval(name) for name in names)
    run_command("key update rom --require-approvals 1")
    page.reload()
    expect(page.locator("#approval-list")).to_contain_text("own<U+3164><U+FE0F>")
    change = "(required_approvals 1, approver_team admin); the values at this request are (required_approvals 2"
    expect(page.locator("#approval-list")).to_contain_text(change)

    # The list must not refresh before the click.
    pause_clock(page)
    run_command(f"approval reject {rejected_id}")
    open_review(page, rejected_id)
    expect(dialog.locator(".badge")).to_have_text("rejected")
    expect(dialog.locator("button")).to_have_text(["Close"])
    click_button(page, "Close")

    open_review(page, completed_id)
    for token in [other_token, run_command("cluster admin-token create --role approver --owner carol")["token"]]:
        run_command(f"approval approve {completed_id}", token)
    click_button(page, "Approve")
    expect(result).to_have_text("Your approval was not recorded. The request is approved.")
    expect(result).to_be_in_viewport()
    assert page.evaluate("() => scrollY") > 0
    expect(page.locator("#approved-list")).to_contain_text(completed_id)
    save_screenshot(page, "unrecorded")
    open_review(page, completed_id)
    click_button(page, "Reject")
    expect(page.locator("#approved-list")).to_be_empty()

    open_review(page, own_id)
    click_button(page, "Approve")
    expect(result).to_contain_text("needs 1 more")
    open_review(page, own_id)
    expect(dialog).to_contain_text("You have approved this request.")
    expect(dialog.locator("button")).to_have_text(["Close", "Reject"])
    click_button(page, "Close")

    open_review(page, void_id)
    run_command("key update rom --require-approvals 3")
    click_button(page, "Approve")
    expect(dialog).to_contain_text("the approval is void")
    expect(dialog.get_by_role("alert")).to_be_in_viewport()
    expect(result).to_be_hidden()


def hold_request(page: Page, pattern: str) -> list[Route]:
    """Returns a list that gets the next request for `pattern`, which then waits."""
    routes: list[Route] = []
    page.route(pattern, lambda route: routes.append(route), times=1)
    return routes


def release_request(page: Page, routes: list[Route]) -> None:
    """Returns once the page has handled the reply. Its handlers run before the task that reports it."""
    while not routes:
        page.wait_for_timeout(20)
    page.evaluate("""() => {
        const parseJson = Response.prototype.json;
        window.handledReply = new Promise((resolve) => {
            Response.prototype.json = function () {
                Response.prototype.json = parseJson;
                return parseJson.call(this).finally(() => scheduler.postTask(resolve));
            };
        });
    }""")
    routes[0].continue_()
    page.evaluate("() => window.handledReply")


def check_late_replies(page: Page) -> None:
    dialog, (first_id, second_id) = page.locator("dialog"), map(request_approval, ["first", "second"])
    # The reload then ends any refresh, whose reply `release_request` would take for its own.
    pause_clock(page)
    page.reload()
    expect(page.locator("article")).to_have_count(4)

    routes = hold_request(page, f"**/v1/approvals/{first_id}")
    page.locator("article", has_text=first_id).get_by_role("button").click()
    open_review(page, second_id)
    release_request(page, routes)
    assert second_id in dialog.inner_text(), "a late reply has replaced the review"
    click_button(page, "Close")

    routes = hold_request(page, f"**/v1/approvals/{first_id}/approve")
    open_review(page, first_id)
    click_button(page, "Approve")
    click_button(page, "Close")
    open_review(page, second_id)
    release_request(page, routes)
    assert dialog.is_visible(), "a late reply has closed the review"
    expect(page.locator("#vote-result")).to_contain_text(f"Request {first_id}: Your approval counts.")


def check_slow_refresh(page: Page) -> None:
    page.get_by_role("link", name="Keys").click()
    expect(page.locator("#key-rows tr")).to_have_count(2)
    page.evaluate("() => { window.callCount = 0; window.fetch = () => new Promise(() => window.callCount++); }")
    page.clock.run_for(25_000)
    assert page.evaluate("() => window.callCount") == 1, "a refresh has not waited for the one before it"


def check_search_across_restore(page: Page) -> None:
    with page.expect_response("**/v1/audit?*") as response:
        page.get_by_role("link", name="Audit log").click()
    expect(page.locator("#audit-rows tr")).to_have_count(100)
    reply = response.value.json()
    reply["history"]["restores"].append({"epoch": "1799609827046-19125fe7"})
    page.route("**/v1/audit?*", lambda route: route.fulfill(json=reply), times=1)
    click_button(page, "Load later records")
    expect(page.locator("#audit-summary")).to_contain_text("The search has failed")
    expect(page.get_by_role("alert")).to_contain_text("the ledger was restored")
    expect(page.locator("#audit-more")).to_be_hidden()


def check_rejection(page: Page, token: str, approval_id: str, can_reject: bool) -> None:
    log_in(page, token)
    open_review(page, approval_id)
    expect(page.locator("dialog button")).to_have_text(["Close", "Reject"][: 1 + can_reject])
    if can_reject:
        click_button(page, "Reject")
        expect(page.locator("#vote-result")).to_have_text("The request is rejected.")


def search_log(page: Page, label: str, value: str, expected_summary: str) -> None:
    page.get_by_label(label).fill(value)
    click_button(page, "Search")
    expect(page.locator("#audit-summary")).to_contain_text(expected_summary)
    page.get_by_label(label).fill("")


def check_searches(page: Page) -> None:
    run_command("certificate self-sign --key key --subject CN=Root --output root.pem")
    page.get_by_role("link", name="Audit log").click()
    for index, (algorithm, options) in enumerate(
        [
            ("sha256", ""),
            ("sha256", "--prehash sha256"),
            ("sha384", "--prehash sha384"),
            ("sha256", "--format cms --certificate root.pem"),
        ]
    ):
        Path("file").write_text(f"file {index}")
        leaf_index = run_command(f"sign --key key {options} file --output {index}.sig")["results"][0]["leaf_index"]
        search_log(page, "Digest of the file", hashlib.new(algorithm, b"file %d" % index).hexdigest(), "1 record")
        expect(page.locator("#audit-rows tr")).to_contain_text([f"leaf {leaf_index}"])
    search_log(page, "Digest of the file", "xyz", "The search has failed")

    token, urls = run_command("token create admin")["token"], list[str]()
    run_command("sign --key key file", token)
    page.on("request", lambda request: urls.append(request.url))
    search_log(page, "Token ID", token, "1 record")
    malformed_tokens = [token.removeprefix("leafsign_"), token[:-1], f'"{token}"', f"Bearer {token}", token.upper()]
    for label, value in [("Request ID", token), *(("Token ID", text) for text in malformed_tokens)]:
        search_log(page, "Team", "admin", "oldest first")
        search_log(page, label, value, "The search has failed")
    assert urls and not any(token[-32:] in url for url in urls)


def check_outage(page: Page) -> None:
    page.route("**/v1/**", lambda route: route.fulfill(status=503, json={"detail": "no leader"}))
    search_log(page, "Key", "key", "The search has failed")
    page.get_by_role("link", name="Keys").click()
    page.reload()
    expect(page.get_by_role("alert")).to_contain_text("no leader")
    expect(page.locator("#login")).to_be_hidden()
    page.unroute("**/v1/**")
    page.clock.fast_forward(10_000)
    expect(page.locator("#key-rows tr")).to_have_count(2)
    expect(page.get_by_role("alert")).to_be_hidden()


def check_key_refresh(page: Page) -> None:
    page.get_by_label("Filter by name").fill("key")
    for arguments in ["key update key --held-leaves 64", "key retire key --after 1s"]:
        assert "error" not in run_command(arguments)
        while "retire" in arguments and not run_command("key status key")["retired"]:
            page.wait_for_timeout(200)
        status = subprocess.check_output(["leafsign", "key", "status", "key"], text=True)
        [left_count] = re.findall(r"(\d+) signatures left", status)
        page.clock.fast_forward(10_000)
        expect(page.locator("#key-rows td").nth(3)).to_have_text(left_count)
    assert left_count == "0"


def main() -> None:
    endpoint, certificate_hash, first_token, second_token, *options = sys.argv[1:]
    chromium_path = shutil.which("chromium")
    assert chromium_path, "the test needs chromium on the PATH; see docs/internals/testing.md"
    expect.set_options(timeout=TIMEOUT_MS)
    errors: list[str] = []
    with sync_playwright() as playwright:
        flags = [*CHROMIUM_FLAGS, f"--ignore-certificate-errors-spki-list={certificate_hash}"]
        browser = playwright.chromium.launch(executable_path=chromium_path, args=flags)
        page = open_page(browser, endpoint, errors)
        if options == ["--reviews"]:
            for role in ["auditor", "admin", None]:
                token = run_command(f"token create admin --role {role}" if role else "token create boot")["token"]
                approval_id = request_approval(f"for-{role}")
                check_rejection(open_page(browser, endpoint, errors), token, approval_id, role != "auditor")
            log_in(page, first_token)
            check_file_choices(page)
            check_votes(page, second_token)
        elif options == ["--searches"]:
            log_in(page, first_token)
            check_searches(page)
            check_outage(page)
            check_key_refresh(page)
        elif options == ["--late-replies"]:
            log_in(page, first_token)
            expect(page.locator("#identity")).to_contain_text("alice")
            check_late_replies(page)
            click_button(page, "Close")
            check_slow_refresh(page)
            page = open_page(browser, endpoint, errors)
            log_in(page, first_token)
            check_search_across_restore(page)
        if options:
            assert errors == []
            return
        check_first_approver(page, first_token)
        page = open_page(browser, endpoint, errors)
        check_second_approver(page, second_token)
        check_keys(page)
        check_audit_log(page)
        assert errors == []
        check_policy(page)


if __name__ == "__main__":
    main()
