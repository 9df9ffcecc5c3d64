// The login, the navigation, and the errors of all sections.

import { callApi, getToken, removeToken, saveToken } from "./api.js";
import { refreshApprovals, setCaller } from "./approvals.js";
import { showAudit } from "./audit.js";
import { createElement, getElement, setChildren, setNotice } from "./dom.js";
import { refreshKeys } from "./keys.js";

const REFRESH_INTERVAL_MS = 10_000;
const SECTIONS = { approvals: refreshApprovals, keys: refreshKeys, audit: showAudit };
/** Holds the cause of a logout until the page has loaded again. */
const LOGOUT_CAUSE_ITEM = "leafsign-logout-cause";

let isLoggedIn = false;
let runningRefresh = null;

/** Loads the page again, so that nothing of the token's data stays in it. */
function logOut(cause = "") {
  removeToken();
  sessionStorage.setItem(LOGOUT_CAUSE_ITEM, cause);
  location.reload();
}

function getSectionName() {
  const name = location.hash.slice(1);
  return Object.hasOwn(SECTIONS, name) ? name : "approvals";
}

async function showSection() {
  if (!isLoggedIn) {
    return;
  }
  const selectedName = getSectionName();
  for (const name of Object.keys(SECTIONS)) {
    getElement(name).hidden = name !== selectedName;
    document.querySelector(`nav [href="#${name}"]`).ariaCurrent = name === selectedName ? "page" : null;
  }
  setNotice(getElement("error"), null);
  await SECTIONS[selectedName]();
}

async function logIn() {
  const caller = await callApi("/v1/me");
  const { id, owner, role, team } = caller;
  setCaller(caller);
  setChildren(
    getElement("identity"),
    createElement("bdi", owner ?? `token ${id}`),
    createElement("span.muted", ` ${role} in ${team}`),
  );
  getElement("audit-scope").hidden = team === "admin";
  isLoggedIn = true;
  getElement("login").reset();
  getElement("login").hidden = true;
  getElement("navigation").hidden = getElement("session").hidden = false;
  await showSection();
}

async function refreshSection() {
  if (document.hidden || getToken() === null || getElement("review").open) {
    return;
  }
  if (!isLoggedIn) {
    // Only a 401 ends the token, so an outage has failed the login.
    await logIn();
  } else if (getSectionName() !== "audit") {
    const name = getSectionName();
    await SECTIONS[name]();
    if (name === getSectionName()) {
      setNotice(getElement("error"), null);
    }
  }
}

window.addEventListener("unhandledrejection", (event) => {
  if (event.reason.status === 401) {
    logOut(event.reason.message);
  } else {
    setNotice(getElement("error"), `Error: ${event.reason.message}`);
  }
  event.preventDefault();
});
window.addEventListener("hashchange", async () => {
  setNotice(getElement("vote-result"), null);
  await showSection();
});
getElement("log-out").addEventListener("click", () => logOut());
getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  const token = event.target.elements.token.value.trim();
  if (!/^[!-~]+$/.test(token)) {
    throw new Error("a token has only ASCII characters, and no spaces");
  }
  saveToken(token);
  await logIn();
});
// A list of many keys can take longer than the interval.
setInterval(() => (runningRefresh ??= refreshSection().finally(() => (runningRefresh = null))), REFRESH_INTERVAL_MS);

const logoutCause = sessionStorage.getItem(LOGOUT_CAUSE_ITEM);
sessionStorage.removeItem(LOGOUT_CAUSE_ITEM);
setNotice(getElement("error"), logoutCause ? `Log in again: ${logoutCause}` : null);
if (getToken() === null) {
  getElement("login").hidden = false;
} else {
  logIn();
}
