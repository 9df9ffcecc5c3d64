// The search of the audit log.

import { callApi } from "./api.js";
import { createChips, createElement, formatCount, formatNumber, formatTime, getElement, setChildren, setNotice } from "./dom.js";

const PAGE_RECORD_COUNT = 100;
/** A page can be empty, so one click reads up to this many. */
const MAX_PAGE_COUNT = 20;
const DEFAULT_PERIOD_MS = 86_400_000;

const form = getElement("audit-form");
/** The parameters of the next page of the latest search. */
let currentQuery = null;

export async function showAudit() {
  if (currentQuery === null) {
    form.elements.since_ms.value = new Date(Date.now() - DEFAULT_PERIOD_MS).toISOString().slice(0, 16);
    await startSearch();
  }
}

async function startSearch() {
  const query = { limit: PAGE_RECORD_COUNT, cursor: null };
  for (const [name, value] of new FormData(form)) {
    query[name] = name.endsWith("_ms") && value !== "" ? Date.parse(`${value}Z`) : value.trim();
  }
  query.digest = query.digest.toLowerCase().replace(/^sha256:/, "");
  currentQuery = query;
  setChildren(getElement("audit-rows"));
  setNotice(getElement("audit-gaps"), null);
  await loadRecords();
}

async function loadRecords() {
  const [query, rows, summary] = [currentQuery, getElement("audit-rows"), getElement("audit-summary")];
  const firstRowCount = rows.children.length;
  setNotice(getElement("error"), null);
  getElement("audit-more").hidden = true;
  setChildren(summary, "Searching…");
  let isComplete = false;
  try {
    for (let index = 0; index < MAX_PAGE_COUNT && !isComplete && rows.children.length === firstRowCount; index++) {
      const page = await callApi("/v1/audit", { query });
      if (query !== currentQuery) {
        return;
      }
      rows.append(...page.records.map(createRow));
      if (page.gap) {
        setNotice(getElement("audit-gaps"), "The result may be incomplete: the ledger has lost records that could match.");
      }
      query.cursor = page.next_cursor;
      isComplete = page.next_cursor === null;
    }
  } finally {
    if (query === currentQuery) {
      getElement("audit-more").hidden = isComplete;
      setChildren(summary, describeResult(rows.children.length, isComplete, query));
    }
  }
}

function describeResult(recordCount, isComplete, query) {
  const period = query.since_ms === "" ? "" : ` since ${formatTime(query.since_ms)} UTC`;
  const text = recordCount === 0 ? `No record${period}` : `${formatCount(recordCount, "record")}${period}, oldest first`;
  return isComplete ? `${text}.` : `${text}. The search has not reached the end of the log.`;
}

function createRow({ binding, admin }) {
  const timeCell = createElement("td.time", formatTime((binding ?? admin).time_ms));
  if (admin) {
    // An actor is a token's ID, and then its owner if it has one.
    const [, id, owner] = admin.actor.match(/^(\S*) ?(.*)$/s);
    const actor = owner ? [createElement("bdi", owner), createElement("div.muted", id)] : id;
    return createElement("tr", timeCell, createElement("td", actor), createElement("td", createElement("bdi", admin.action)));
  }
  const createAttributes = (label, attributes) =>
    attributes !== undefined && createElement("div", createElement("span.muted", `${label} `), createChips(attributes));
  const hasDefaultId = binding.request_id === `sha256:${binding.digest}`;
  return createElement(
    "tr",
    timeCell,
    createElement("td", binding.team, createElement("div.muted", binding.credential ?? null)),
    createElement(
      "td",
      "signed with ",
      createElement("strong", binding.key),
      `, leaf ${formatNumber(binding.leaf_index)}`,
      !hasDefaultId && [", request ID ", createElement("code", binding.request_id)],
      createElement("div", createElement("code.muted", binding.digest)),
      createAttributes("verified", binding.claims),
      createAttributes("stated", binding.annotations),
    ),
  );
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  await startSearch();
});
getElement("audit-more").addEventListener("click", loadRecords);
