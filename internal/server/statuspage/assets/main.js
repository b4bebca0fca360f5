// @ts-check
// Polls the status, and asks for a token when the cluster requires one.

import { getElement } from "./dom.js";
import { History } from "./model.js";
import { renderPlots } from "./plot.js";
import { renderAccounts, renderHealth, renderStatus } from "./view.js";

const POLL_INTERVAL_MS = 1000;
// The node itself waits up to 5 s for a controller, and its error is more precise than a timeout.
const REQUEST_TIMEOUT_MS = 8000;
// A healthy cluster answers within a second. After this, the last status is no basis for stopping a node.
const STALE_TIMEOUT_MS = 2000;
// sessionStorage survives a reload, but is private to this tab and is never sent anywhere.
const TOKEN_KEY = "qshard-token";

const history = new History();

/** @param {string} message The empty string hides the error. */
function showError(message) {
  getElement("error").hidden = message === "";
  getElement("error").textContent = message;
}

/** @param {string} reason Why there is no current status. */
function showStale(reason) {
  renderHealth("bad", "No status");
  showError(`${location.host} returned no status (${reason}). ` +
    "Retrying; anything below is out of date. Every other node serves this page too.");
  getElement("dashboard").classList.add("stale");
}

// Without a token, the next request for the status asks for one. A reload also ends the requests that have the old one.
getElement("change-token").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});

/**
 * Shows the login form and waits until it is submitted.
 * @returns {Promise<void>}
 */
async function requestToken() {
  showError(sessionStorage.getItem(TOKEN_KEY) ? "The cluster did not accept that token." : "");
  sessionStorage.removeItem(TOKEN_KEY);
  renderHealth("neutral", "Token required");
  const form = getElement("login");
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  getElement("dashboard").hidden = true;
  getElement("change-token").hidden = true;
  form.hidden = false;
  input.focus();
  await new Promise((resolve) => form.addEventListener("submit", (event) => resolve(event.preventDefault()), { once: true }));
  sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  input.value = "";
  form.hidden = true;
}

/** @type {(path: string) => Promise<Response>} */
function fetchWithToken(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  getElement("change-token").hidden = !token;
  return fetch(path, { headers: token ? { Authorization: `Bearer ${token}` } : {}, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
}

/** @returns {Promise<import("./model.js").ClusterStatus>} */
async function fetchStatus() {
  for (;;) {
    const staleTimer = setTimeout(() => showStale(`no reply in ${STALE_TIMEOUT_MS / 1000} s`), STALE_TIMEOUT_MS);
    try {
      const response = await fetchWithToken("/v1/status");
      if (response.status !== 401) {
        const body = await response.json();
        if (!response.ok) throw new Error(body.message);
        return body;
      }
    } finally {
      clearTimeout(staleTimer);
    }
    await requestToken();
  }
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const dashboard = getElement("dashboard");
  try {
    const status = await fetchStatus();
    history.addSample(status, performance.now());
    renderStatus(status, history);
    showError("");
    dashboard.hidden = false;
    dashboard.classList.remove("stale");
  } catch (error) {
    showStale(error instanceof Error ? error.message : String(error));
  }
  renderPlots(history.samples, performance.now());
}

/** @returns {Promise<void>} */
async function refreshAccounts() {
  if (getElement("dashboard").hidden) return;
  try {
    const response = await fetchWithToken("/v1/top");
    const body = await response.json();
    if (!response.ok) throw new Error(body.message);
    renderAccounts(body);
  } catch (error) {
    renderAccounts(`Not available: ${error instanceof Error ? error.message : error}.`);
  }
}

/** @type {(refresh: () => Promise<void>) => Promise<never>} */
async function pollForever(refresh) {
  for (;;) await Promise.all([refresh(), new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))]);
}

await Promise.all([pollForever(refreshPage), pollForever(refreshAccounts)]);
