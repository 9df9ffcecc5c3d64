// The pending approvals, and the dialog in which an approver reviews one and votes.

import { callApi, fetchAllItems, keepNewestValue } from "./api.js";
import { computeMessageDigests } from "./digests.js";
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
const MAX_NAMED_MESSAGE_COUNT = 20;
const STATE_CLASSES = { pending: "warning", approved: "success", used: "success" };

/** The approvals as they are shown. A refresh that changes none keeps the focus and the selection. */
let shownJson = null;
/** The reply of `/v1/me`. */
let caller = null;
/** Counts the clicks that open a review. Only the reply to the last one is shown. */
let reviewCount = 0;

const fetchApprovals = keepNewestValue(() =>
  Promise.all(["pending", "approved"].map((state) => fetchAllItems("/v1/approvals", "approvals", { state }))),
);

export function setCaller(token) {
  caller = token;
}

export async function refreshApprovals() {
  const [pending, approved] = await fetchApprovals();
  pending.sort((a, b) => b.can_approve - a.can_approve || a.created_at_ms - b.created_at_ms);
  approved.sort((a, b) => a.created_at_ms - b.created_at_ms);
  const openCount = pending.filter((approval) => approval.can_approve).length;
  setNotice(getElement("open-count"), openCount > 0 ? openCount : null);
  const json = JSON.stringify([pending, approved]);
  if (json !== shownJson) {
    shownJson = json;
    const emptyNotice = pending.length === 0 && createElement("p.card.empty", "No request waits for approval.");
    setChildren(getElement("approval-list"), pending.map(createCard), emptyNotice);
    const heading = approved.length > 0 && createElement("h1", "Approved, and not used up");
    setChildren(getElement("approved-list"), heading, approved.map(createCard));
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
    ["ID", [createElement("code", approval.id)]],
    ["Requested by", [createElement("bdi", requester.person ?? `token ${requester.token_id}`), ` of team ${approval.team}`]],
    ["Verified login", createChips(requester.claims)],
    ["Stated reason", approval.reason ? [createElement("bdi", approval.reason)] : []],
    ["Approved by", votes.map((vote) => createElement("bdi.chip", vote.person))],
    ["Rejected by", approval.rejected_by ? [createElement("bdi", approval.rejected_by)] : []],
    ["Requested at", [`${formatTime(approval.created_at_ms)} UTC`]],
    ["Expires", [`${formatTime(approval.expires_at_ms)} UTC, ${formatRelativeTime(approval.expires_at_ms)}`]],
  ];
  const createField = ([name, values]) => [createElement("dt", name), createElement("dd", values)];
  const progress = `${votes.length} of ${formatCount(approval.required_approvals, "approval")}`;
  const badge = createElement(
    `span.badge.${STATE_CLASSES[approval.state] ?? "failure"}`,
    approval.state === "pending" ? progress : approval.state,
  );
  return createElement(
    "div",
    createElement("div.toolbar", createElement("h2", title), badge),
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
  setNotice(getElement("vote-result"), null);
  const reviewNumber = ++reviewCount;
  const approval = await callApi(`/v1/approvals/${id}`);
  if (reviewNumber !== reviewCount) {
    return;
  }
  showReview(approval, null);
  const dialog = getElement("review");
  dialog.showModal();
  // The buttons follow the last message, so an approver passes every one.
  dialog.scrollTop = 0;
}

function showReview(approval, errorText) {
  const [dialog, path] = [getElement("review"), `/v1/approvals/${approval.id}`];
  const messageList = createElement("ul.messages", approval.messages.map(createMessageItem));
  const errorNotice = createElement("p.notice.failure");
  errorNotice.role = "alert";

  const showError = (text) => {
    setNotice(errorNotice, text);
    errorNotice.scrollIntoView({ block: "center" });
  };
  // Before a reply arrives, the approver can have closed this review, and opened another.
  const isShown = () => dialog.open && errorNotice.isConnected;
  const nameRequest = (text) => `Request ${approval.id}: ${text}`;
  const submitVote = async (action) => {
    voteButtons.forEach((button) => (button.disabled = true));
    try {
      const [className, text] = describeVote(action, await callApi(`${path}/${action}`, { method: "POST" }));
      getElement("vote-result").className = `notice ${className}`;
      setNotice(getElement("vote-result"), isShown() ? text : nameRequest(text));
      if (isShown()) {
        dialog.close();
      }
    } catch (error) {
      const isRefused = error.status >= 400 && error.status < 500;
      const text = `${isRefused ? "Refused" : "Your vote may not have arrived"}: ${error.message}`;
      showError(text);
      voteButtons.forEach((button) => (button.disabled = false));
      // The request can have ended since the review was opened.
      const latest = await callApi(path).catch(() => approval);
      if (!isShown()) {
        throw new Error(nameRequest(text));
      }
      if (JSON.stringify(latest) !== JSON.stringify(approval)) {
        showReview(latest, text);
      }
    }
    await refreshApprovals();
  };
  const voteButtons = [
    canReject(approval) && createButton("button.danger", "Reject", () => submitVote("reject")),
    approval.can_approve && createButton("button.primary", "Approve", () => submitVote("approve")),
  ].filter(Boolean);
  const closeButton = createButton("button", "Close", () => dialog.close());
  closeButton.autofocus = true;
  setChildren(
    dialog,
    createSummary(approval),
    approval.messages.length > 0 && [messageList, createFileCheck(messageList)],
    errorNotice,
    createElement(
      "footer",
      closeButton,
      !approval.can_approve && createElement("span.muted", explainMissingVote(approval)),
      createElement("span.actions", voteButtons),
    ),
  );
  showError(errorText);
}

/** The ledger decides. This only leaves out the button for those whom it always refuses. */
function canReject({ state, team }) {
  const isAllowed = ["admin", "manager", "approver"].includes(caller.role) || (caller.role !== "auditor" && caller.team === team);
  return isAllowed && ["pending", "approved"].includes(state);
}

function hasOwnVote({ approvals: votes }) {
  return votes.some((vote) => vote.person.toLowerCase() === caller.owner?.toLowerCase());
}

function explainMissingVote(approval) {
  if (approval.state !== "pending") {
    return `The request is ${approval.state}.`;
  }
  return hasOwnVote(approval) ? "You have approved this request." : "You made this request, or are not among its approvers.";
}

/** Returns the class and the text of the notice for the reply to `action`. */
function describeVote(action, approval) {
  const { state, approvals: votes, required_approvals: requiredCount } = approval;
  if (action === "approve" && !hasOwnVote(approval)) {
    return ["warning", `Your approval was not recorded. The request is ${state}.`];
  }
  if (state === "pending") {
    return ["success", `Your approval counts. The request needs ${requiredCount - votes.length} more.`];
  }
  return [action === "reject" ? "success" : (STATE_CLASSES[state] ?? "failure"), `The request is ${state}.`];
}

/** Returns a file chooser that marks the items of `messageList` by the files of its latest choice. */
function createFileCheck(messageList) {
  const input = createElement("input");
  input.type = "file";
  input.multiple = true;
  const [results, items] = [createElement("div"), [...messageList.children]];
  let choiceCount = 0;
  input.addEventListener("change", async () => {
    const [choiceNumber, files] = [++choiceCount, [...input.files]];
    // A browser reports no change if the same paths are chosen again, even with other content.
    input.value = "";
    items.forEach((item) => item.classList.remove("matched", "unmatched"));
    setChildren(results, files.length > 0 && createElement("p.muted", "Hashing…"));
    const hashedFiles = [];
    for (const file of files) {
      const digests = await file.arrayBuffer().then(computeMessageDigests).catch(() => null);
      if (choiceNumber !== choiceCount) {
        return;
      }
      hashedFiles.push({ name: file.name, digests });
    }
    if (files.length > 0) {
      setChildren(results, compareFiles(items, hashedFiles));
      results.scrollIntoView({ block: "nearest" });
    }
  });
  const hint = "The requester chose these names; only the digests are approved. Compare them with your own files:";
  return createElement("div", createElement("label.file-check", hint, input), results);
}

/** Marks `items`, and returns the notices. The `digests` of an unreadable file are null. */
function compareFiles(items, files) {
  const fileDigests = new Set(files.flatMap((file) => file.digests ?? []));
  const messageDigests = new Set(items.map((item) => item.dataset.digest));
  const isMatched = (item) => fileDigests.has(item.dataset.digest);
  items.forEach((item) => item.classList.add(isMatched(item) ? "matched" : "unmatched"));
  const createNames = (selected) => selected.map((file) => createElement("bdi.chip", file.name));
  const absentNames = createNames(files.filter((file) => file.digests?.every((digest) => !messageDigests.has(digest))));
  const unreadNames = createNames(files.filter((file) => file.digests === null));
  // A request can hide one more message among the expected ones.
  const unmatchedItems = items.filter((item) => !isMatched(item));
  const copyItem = (item) => item.cloneNode(true);
  const hiddenCount = unmatchedItems.length - MAX_NAMED_MESSAGE_COUNT;
  const text = `Your files match ${items.length - unmatchedItems.length} of ${formatCount(items.length, "message")}.`;
  const isClean = absentNames.length + unreadNames.length === 0;
  const moreFileCount = files.length - MAX_NAMED_MESSAGE_COUNT;
  return [
    createElement(
      "p.muted",
      "Compared: ",
      createNames(files.slice(0, MAX_NAMED_MESSAGE_COUNT)),
      moreFileCount > 0 && ` and ${formatCount(moreFileCount, "more file")}`,
    ),
    unmatchedItems.length === 0
      ? createElement(`p.notice.${isClean ? "success" : "warning"}`, text)
      : createElement("p.notice.warning", text, " An approval also covers these, which match no file:"),
    createElement("ul.messages.unmatched-list", unmatchedItems.slice(0, MAX_NAMED_MESSAGE_COUNT).map(copyItem)),
    hiddenCount > 0 && createElement("p.muted", `and ${formatCount(hiddenCount, "more message")}`),
    absentNames.length > 0 && createElement("p.notice.failure", "NOT in this request: ", absentNames),
    unreadNames.length > 0 &&
      createElement("p.notice.failure", "The browser cannot read these files; use `leafsign approval approve`: ", unreadNames),
  ];
}
