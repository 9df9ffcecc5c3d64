// The search of the audit log.

import { callApi } from "./api.js";
import { deriveTokenId, listMessageDigests } from "./digests.js";
import { createChips, createElement, formatCount, formatNumber, formatTime, getElement, setChildren, setNotice } from "./dom.js";

const PAGE_RECORD_COUNT = 100;
/** A page can be empty, so one click reads up to this many. */
const MAX_PAGE_COUNT = 20;
const DEFAULT_PERIOD_MS = 86_400_000;
/** Finds enough of a token to keep it out of a URL. */
const TOKEN_PATTERN = /leafsign_[0-9a-f]{48}/i;
/** A token with its optional ticket. The ID of any other text matches nothing, which would read as "it signed nothing". */
const WHOLE_TOKEN_PATTERN = /^leafsign_[0-9a-f]{64}(\.|$)/;

const form = getElement("audit-form");
/** The latest search: its `filters`, the `queries` that have further pages, the `rows` so far, and their `historyId`. */
let currentSearch = null;

export async function showAudit() {
  if (currentSearch === null) {
    form.elements.since_ms.value = new Date(Date.now() - DEFAULT_PERIOD_MS).toISOString().slice(0, 16);
    await startSearch();
  }
}

async function startSearch() {
  const search = (currentSearch = { filters: {}, queries: null, rows: [], historyId: null });
  for (const [name, value] of new FormData(form)) {
    search.filters[name] = name.endsWith("_ms") && value !== "" ? Date.parse(`${value}Z`) : value.trim();
  }
  setChildren(getElement("audit-rows"));
  setNotice(getElement("audit-gaps"), null);
  await loadRecords();
}

/** Returns one query for each digest that a matching record can have. A query is in a URL, so it has no token. */
async function createQueries(filters) {
  const query = { ...filters, limit: PAGE_RECORD_COUNT, cursor: null };
  if (WHOLE_TOKEN_PATTERN.test(query.credential)) {
    query.credential = form.elements.credential.value = await deriveTokenId(query.credential);
  }
  if (!/^([0-9a-f]{16})?$/i.test(query.credential)) {
    throw new Error("the token ID is invalid: use 16 hexadecimal digits, or the whole token and nothing else");
  }
  if (Object.values(query).some((value) => TOKEN_PATTERN.test(value))) {
    throw new Error("a field has a token, which was not sent; enter it as the token ID");
  }
  const digest = query.digest.toLowerCase().replace(/^sha(256|384|512):/, "");
  if (!/^(([0-9a-f]{32}){2,4})?$/.test(digest)) {
    throw new Error("the digest is invalid: use a SHA-256 as 64 hexadecimal digits, or a SHA-384 or SHA-512");
  }
  return digest === "" ? [query] : (await listMessageDigests(digest)).map((digest) => ({ ...query, digest }));
}

async function loadRecords() {
  const [search, summary] = [currentSearch, getElement("audit-summary")];
  const firstRowCount = search.rows.length;
  setNotice(getElement("error"), null);
  getElement("audit-more").hidden = true;
  setChildren(summary, "Searching…");
  let failure = null;
  try {
    search.queries ??= await createQueries(search.filters);
    for (let index = 0; index < MAX_PAGE_COUNT && search.queries.length > 0 && search.rows.length === firstRowCount; index++) {
      const pages = await Promise.all(search.queries.map((query) => callApi("/v1/audit", { query })));
      if (search !== currentSearch) {
        return;
      }
      addPages(search, pages);
    }
  } catch (error) {
    failure = error;
  }
  if (search === currentSearch) {
    getElement("audit-more").hidden = !search.queries?.length;
    setChildren(summary, failure ? "The search has failed, so records may be missing here." : describeResult(search));
    if (failure) {
      throw failure;
    }
  }
}

/** `pages` has the next page of each query of `search`. */
function addPages(search, pages) {
  pages.forEach((page) => checkHistory(search, page));
  for (const record of pages.flatMap((page) => page.records)) {
    search.rows.push({ timeMs: (record.binding ?? record.admin).time_ms, element: createRow(record) });
  }
  if (search.filters.digest !== "") {
    search.rows.sort((a, b) => a.timeMs - b.timeMs);
  }
  setChildren(getElement("audit-rows"), search.rows.map((row) => row.element));
  if (pages.some((page) => page.gap)) {
    setNotice(getElement("audit-gaps"), "The result may be incomplete: the ledger has lost records that could match.");
  }
  const nextQueries = search.queries.map((query, index) => ({ ...query, cursor: pages[index].next_cursor }));
  search.queries = nextQueries.filter((query) => query.cursor !== null);
}

/** A cursor is valid only in the history that gave it. An earlier release may send no `history`. */
function checkHistory(search, { history }) {
  const historyId = history && JSON.stringify([history.origin, history.restores.map((restore) => restore.epoch)]);
  if (historyId && historyId !== (search.historyId ??= historyId)) {
    search.queries = [];
    throw new Error("the ledger was restored during this search; search again");
  }
}

function describeResult({ filters, queries, rows }) {
  const period = filters.since_ms === "" ? "" : ` since ${formatTime(filters.since_ms)} UTC`;
  const text = rows.length === 0 ? `No record${period}` : `${formatCount(rows.length, "record")}${period}, oldest first`;
  if (queries.length > 0) {
    return `${text}. The search has not reached the end of the log.`;
  }
  const needsHint = rows.length === 0 && /^(sha256:)?[0-9a-f]{64}$/i.test(filters.digest);
  return needsHint ? `${text}. If the file was signed with --prehash sha384 or sha512, enter that digest.` : `${text}.`;
}

function createRow({ binding, admin }) {
  const timeCell = createElement("td.time", formatTime((binding ?? admin).time_ms));
  if (admin) {
    // An actor is a token's ID, and then its owner if it has one.
    const [, id, owner] = admin.actor.match(/^(\S*) ?(.*)$/s);
    const actor = owner ? [createElement("bdi", owner), createElement("div.muted", id)] : id;
    const action = createElement("div.action", createElement("bdi", admin.action));
    return createElement("tr", timeCell, createElement("td", actor), createElement("td", action));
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
