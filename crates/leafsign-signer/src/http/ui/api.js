// Calls the signer that served the page, with the token of this tab.

const TOKEN_ITEM = "leafsign-token";
const TIMEOUT_MS = 30_000;
const PAGE_ITEM_COUNT = 1000;

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_ITEM);
}

export function saveToken(token) {
  sessionStorage.setItem(TOKEN_ITEM, token);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_ITEM);
}

/** Returns the JSON reply. A parameter of `query` that is null or empty is left out. */
export async function callApi(path, { method = "GET", query = {} } = {}) {
  const parameters = Object.entries(query).filter(([, value]) => value !== null && value !== "");
  const url = parameters.length > 0 ? `${path}?${new URLSearchParams(parameters)}` : path;
  const headers = { Authorization: `Bearer ${getToken()}`, "Leafsign-Accept-Gaps": "true" };
  let response;
  try {
    response = await fetch(url, { method, headers, cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
  } catch {
    throw new ApiError(0, "the signer does not answer; try again, or open this page on another signer");
  }
  if (!response.ok) {
    // A load balancer's error has no JSON body.
    const problem = await response.json().catch(() => ({}));
    throw new ApiError(response.status, problem.detail ?? `the reply has HTTP status ${response.status}`);
  }
  return response.json();
}

/** Returns the array `field` of all pages of a list. */
export async function fetchAllItems(path, field, query = {}) {
  const items = [];
  let after = null;
  do {
    const page = await callApi(path, { query: { ...query, after, limit: PAGE_ITEM_COUNT } });
    items.push(...page[field]);
    after = page.next ?? null;
  } while (after !== null);
  return items;
}

/** Wraps `fetchValue`, so that a call whose reply is overtaken by a later call's returns that later value. */
export function keepNewestValue(fetchValue) {
  let [callCount, newest] = [0, { callNumber: 0, value: null }];
  return async () => {
    const callNumber = ++callCount;
    const value = await fetchValue();
    if (callNumber > newest.callNumber) {
      newest = { callNumber, value };
    }
    return newest.value;
  };
}
