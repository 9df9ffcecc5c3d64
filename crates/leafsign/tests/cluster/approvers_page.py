"""Uses the approvers' page in Chromium, as two approvers would.

Usage: approvers_page.py ENDPOINT CERTIFICATE_HASH FIRST_TOKEN SECOND_TOKEN [--choose-files-twice]

The cluster has the pending approvals that approvers_page.rs creates. With LEAFSIGN_SCREENSHOTS set to a
directory, it saves a screenshot of each step there. With --choose-files-twice, it only prints a review
after a second choice of files, in which one file is altered.
"""

import os
import shutil
import sys

from playwright.sync_api import Browser, FilePayload, Page, expect, sync_playwright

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
    page.goto(endpoint)
    return page


def log_in(page: Page, token: str) -> None:
    page.get_by_label("Token", exact=True).fill(token)
    page.get_by_role("button", name="Log in").click()


def assert_markup_is_text(page: Page, selector: str) -> None:
    expect(page.locator(selector)).to_contain_text(MARKUP)
    expect(page.locator(f"{selector} img, {selector} b")).to_have_count(0)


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
    contents = {"own.bin": b"image 1", "other.bin": b"another image"}
    files = [FilePayload(name=name, mimeType="text/plain", buffer=content) for name, content in contents.items()]
    page.locator("dialog input").set_input_files(files)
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


def choose_files_twice(page: Page, token: str) -> str:
    """Returns the text of the review."""
    log_in(page, token)
    review_release(page)
    for second_content, expected in [(b"image 1", "match 2 of 12"), (b"altered", "NOT in this request")]:
        contents = {"first.bin": b"image 0", "second.bin": second_content}
        files = [FilePayload(name=name, mimeType="text/plain", buffer=content) for name, content in contents.items()]
        page.locator("dialog input").set_input_files(files)
        expect(page.locator("dialog")).to_contain_text(expected)
    return page.locator("dialog").inner_text()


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
    page.get_by_label("SHA-256 of the message").fill("xyz")
    page.get_by_role("button", name="Search").click()
    expect(page.get_by_role("alert")).to_contain_text("64 hexadecimal digits")


def check_policy(page: Page) -> None:
    """The browser must refuse markup even from a faulty script."""
    script = "() => { try { document.body.innerHTML = '<b>' } catch (error) { return error.message } }"
    assert "TrustedHTML" in page.evaluate(script)
    page.get_by_role("button", name="Log out").click()
    expect(page.get_by_role("button", name="Log in")).to_be_visible()
    assert page.evaluate("() => sessionStorage.length") == 0


def main() -> None:
    endpoint, certificate_hash, first_token, second_token, *options = sys.argv[1:]
    chromium_path = shutil.which("chromium")
    assert chromium_path, "the test needs chromium on the PATH; see docs/internals/testing.md"
    expect.set_options(timeout=TIMEOUT_MS)
    errors: list[str] = []
    with sync_playwright() as playwright:
        flags = [*CHROMIUM_FLAGS, f"--ignore-certificate-errors-spki-list={certificate_hash}"]
        browser = playwright.chromium.launch(executable_path=chromium_path, args=flags)
        if options == ["--choose-files-twice"]:
            print(choose_files_twice(open_page(browser, endpoint, errors), first_token))
            return
        check_first_approver(open_page(browser, endpoint, errors), first_token)
        page = open_page(browser, endpoint, errors)
        check_second_approver(page, second_token)
        check_keys(page)
        check_audit_log(page)
        assert errors == []
        check_policy(page)


if __name__ == "__main__":
    main()
