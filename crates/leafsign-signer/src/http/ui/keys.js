// Each key's capacity and forecast, those that run out first on top.

import { fetchAllItems, keepNewestValue } from "./api.js";
import { createElement, formatCount, formatNumber, formatRelativeTime, getElement, setChildren } from "./dom.js";

const MAX_ROW_COUNT = 500;
const WARNING_PERIOD_MS = 90 * 86_400_000;
const MAX_FORECAST_MS = 100 * 365 * 86_400_000;

const fetchKeys = keepNewestValue(() => fetchAllItems("/v1/keys", "keys"));
let keys = [];

export async function refreshKeys() {
  keys = await fetchKeys();
  const getForecast = (key) => (key.retired ? null : key.exhaustion_forecast_ms) ?? Number.MAX_VALUE;
  keys.sort((a, b) => getForecast(a) - getForecast(b));
  showRows();
}

function showRows() {
  const text = getElement("key-filter").value.trim().toLowerCase();
  const matches = keys.filter((key) => key.name.toLowerCase().includes(text));
  const rows = matches.slice(0, MAX_ROW_COUNT).map(createRow);
  setChildren(getElement("key-rows"), rows);
  setChildren(
    getElement("key-summary"),
    `${formatNumber(rows.length)} of ${formatCount(keys.length, "key")}. `,
    "Leaves that are set aside for a recovery or held back for a rollover do not count. ",
    "The forecast assumes the rate of the last minutes.",
  );
}

function createRow(key) {
  // The line "usable" of `leafsign key status`.
  const leftCount = key.retired ? 0 : Math.max(0, key.remaining + key.leased - key.recovery_leaves - key.held_leaves);
  const usedCount = key.spent + key.skipped;
  const usedShare = leftCount === 0 ? 1 : usedCount / (usedCount + leftCount);
  const meter = Object.assign(createElement("meter"), { low: 0.75, high: 0.9, optimum: 0, value: usedShare });
  meter.ariaLabel = "Capacity used";
  const approvals = key.required_approvals > 0 && `, needs ${formatCount(key.required_approvals, "approval")}`;
  return createElement(
    "tr",
    createElement("td", createElement("strong", key.name), createElement("div.muted", key.params, approvals)),
    createElement("td", createStateBadge(key)),
    createElement("td.usage", meter, ` ${(Math.floor(1000 * usedShare) / 10).toFixed(1)}%`),
    createElement("td.number", formatNumber(leftCount)),
    createElement("td.number", formatNumber(key.recent_leaves_per_hour)),
    createElement("td", createForecast(key, leftCount)),
  );
}

function createStateBadge(key) {
  if (key.reuse_suspected) {
    return createElement("span.badge.failure", "reuse suspected");
  }
  if (key.retired) {
    return createElement("span.badge", "retired");
  }
  if (key.retires_at_ms) {
    return createElement("span.badge.warning", `retires ${formatRelativeTime(key.retires_at_ms)}`);
  }
  const className = { active: "success", exhausted: "failure" }[key.state] ?? "warning";
  return createElement(`span.badge.${className}`, key.state);
}

function createForecast({ exhaustion_forecast_ms: timeMs, retired }, leftCount) {
  if (retired) {
    return createElement("span.muted", "signs no more");
  }
  if (leftCount === 0) {
    return createElement("span.badge.failure", "now");
  }
  if (timeMs === null || timeMs - Date.now() > MAX_FORECAST_MS) {
    return createElement("span.muted", timeMs === null ? "no recent use" : "in over 100 years");
  }
  return createElement(timeMs - Date.now() < WARNING_PERIOD_MS ? "span.badge.failure" : "span", formatRelativeTime(timeMs));
}

getElement("key-filter").addEventListener("input", showRows);
