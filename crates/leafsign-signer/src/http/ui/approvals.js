// The pending approvals, and the dialog in which an approver reviews one and votes.

import { callApi, fetchAllItems } from "./api.js";
import {
  createButton,
  createChips,
  createElement,
  formatCount,
  formatRelativeTime,
  formatTime,
  getElement,
  setChildren,
  setNotice,
} from "./dom.js";

const PREVIEW_MESSAGE_COUNT = 3;

/** The approvals as they are shown. A refresh that changes none keeps the focus and the selection. */
let shownJson = null;

export async function refreshApprovals() {
  const approvals = await fetchAllItems("/v1/approvals", "approvals", { state: "pending" });
  approvals.sort((a, b) => b.can_approve - a.can_approve || a.created_at_ms - b.created_at_ms);
  const openCount = approvals.filter((approval) => approval.can_approve).length;
  setNotice(getElement("open-count"), openCount > 0 ? openCount : null);
  const json = JSON.stringify(approvals);
  if (json !== shownJson) {
    shownJson = json;
    const emptyNotice = approvals.length === 0 && createElement("p.card.empty", "No request waits for approval.");
    setChildren(getElement("approval-list"), approvals.map(createCard), emptyNotice);
  }
}

function createCard(approval) {
  const hiddenCount = approval.message_count - PREVIEW_MESSAGE_COUNT;
  const [selector, label] = approval.can_approve ? ["button.primary", "Review"] : ["button", "Details"];
  return createElement(
    "article.card",
    createSummary(approval),
    createElement("ul.messages", approval.messages.slice(0, PREVIEW_MESSAGE_COUNT).map(createMessageItem)),
    createElement(
      "footer",
      createElement("span.muted", hiddenCount > 0 && `and ${formatCount(hiddenCount, "more message")}`),
      createButton(selector, label, () => openReview(approval.id)),
    ),
  );
}

function createSummary(approval) {
  const { requester, approvals: votes } = approval;
  const title =
    approval.change === null
      ? [`Sign ${formatCount(approval.message_count, "message")} with `, createElement("code", approval.key)]
      : ["Change: ", createElement("bdi", approval.change)];
  const fields = [
    ["Requested by", [createElement("bdi", requester.person ?? `token ${requester.token_id}`), ` of team ${approval.team}`]],
    ["Verified login", createChips(requester.claims)],
    ["Stated reason", approval.reason ? [createElement("bdi", approval.reason)] : []],
    ["Approved by", votes.map((vote) => createElement("bdi.chip", vote.person))],
    ["Requested at", [`${formatTime(approval.created_at_ms)} UTC`]],
    ["Expires", [`${formatTime(approval.expires_at_ms)} UTC, ${formatRelativeTime(approval.expires_at_ms)}`]],
  ];
  const createField = ([name, values]) => [createElement("dt", name), createElement("dd", values)];
  const progress = `${votes.length} of ${formatCount(approval.required_approvals, "approval")}`;
  return createElement(
    "div",
    createElement("div.toolbar", createElement("h2", title), createElement("span.badge.warning", progress)),
    createElement("dl", fields.filter(([, values]) => values.length > 0).flatMap(createField)),
  );
}

function createMessageItem({ name, digest }) {
  const item = createElement("li", createElement("bdi", name || "(no name)"), createElement("code", digest));
  item.dataset.digest = digest;
  return item;
}

/** The list has only the first messages of each approval, and a vote covers all of them. */
async function openReview(id) {
  const approval = await callApi(`/v1/approvals/${id}`);
  const dialog = getElement("review");
  const messageList = createElement("ul.messages", approval.messages.map(createMessageItem));
  const errorNotice = createElement("p.notice.failure");
  errorNotice.role = "alert";
  errorNotice.hidden = true;

  const submitVote = async (action) => {
    voteButtons.forEach((button) => (button.disabled = true));
    try {
      setNotice(getElement("vote-result"), describeVote(await callApi(`/v1/approvals/${id}/${action}`, { method: "POST" })));
      dialog.close();
    } catch (error) {
      const isRefused = error.status >= 400 && error.status < 500;
      setNotice(errorNotice, `${isRefused ? "Refused" : "Your vote may not have arrived"}: ${error.message}`);
      voteButtons.forEach((button) => (button.disabled = false));
    }
    await refreshApprovals();
  };
  const voteButtons = [
    createButton("button.danger", "Reject", () => submitVote("reject")),
    createButton("button.primary", "Approve", () => submitVote("approve")),
  ];
  const closeButton = createButton("button", "Close", () => dialog.close());
  closeButton.autofocus = true;
  const cannotVote = createElement("span.muted", "You have voted, made this request, or are not among its approvers.");
  setChildren(
    dialog,
    createSummary(approval),
    approval.messages.length > 0 && [messageList, createFileCheck(messageList)],
    errorNotice,
    createElement("footer", closeButton, approval.can_approve ? createElement("span.actions", voteButtons) : cannotVote),
  );
  setNotice(getElement("vote-result"), null);
  dialog.showModal();
  // The buttons follow the last message, so an approver passes every one.
  dialog.scrollTop = 0;
}

function describeVote({ state, approvals, required_approvals: requiredCount }) {
  if (state === "pending") {
    return `Your approval counts. The request needs ${requiredCount - approvals.length} more.`;
  }
  return `The request is ${state}.`;
}

/** Returns a file chooser that marks the items of `messageList` that are the chosen files. */
function createFileCheck(messageList) {
  const input = createElement("input");
  input.type = "file";
  input.multiple = true;
  const results = createElement("div");
  input.addEventListener("change", async () => {
    const [items, absentNames] = [[...messageList.children], []];
    for (const file of input.files) {
      const digests = await computeMessageDigests(await file.arrayBuffer());
      const matches = items.filter((item) => digests.includes(item.dataset.digest));
      matches.forEach((item) => item.classList.add("matched"));
      if (matches.length === 0) {
        absentNames.push(createElement("bdi.chip", file.name));
      }
    }
    // A request can hide one more message among the expected ones.
    const matchCount = messageList.querySelectorAll(".matched").length;
    const text = `Your files match ${matchCount} of ${formatCount(items.length, "message")}.`;
    setChildren(
      results,
      matchCount === items.length
        ? createElement("p.notice.success", text)
        : createElement("p.notice.warning", text, " An approval also covers the others."),
      absentNames.length > 0 && createElement("p.notice.failure", "NOT in this request: ", absentNames),
    );
  });
  const hint = "The requester chose these names; only the digests are approved. Compare them with your own files:";
  return createElement("div", createElement("label.file-check", hint, input), results);
}

/** Returns the digest of `bytes` as a message, and its digests after each `--prehash`. */
async function computeMessageDigests(bytes) {
  const prehashes = await Promise.all(["SHA-256", "SHA-384", "SHA-512"].map((name) => crypto.subtle.digest(name, bytes)));
  const digests = await Promise.all(prehashes.map((prehash) => crypto.subtle.digest("SHA-256", prehash)));
  const formatByte = (byte) => byte.toString(16).padStart(2, "0");
  return [prehashes[0], ...digests].map((digest) => Array.from(new Uint8Array(digest), formatByte).join(""));
}
