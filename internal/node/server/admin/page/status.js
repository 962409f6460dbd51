// Renders /api/status. Every value enters the page as a text node, so a name cannot become markup.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const MAX_DETAILED_SHARD_COUNT = 6;
const MAX_PROBLEM_COUNT = 6;
const STATE_SYMBOLS = { "in sync": "✓", incomplete: "?", "catching up": "↓", recovering: "↻", draining: "→", "read-only": "!", unreachable: "×" };

const countFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const formatCount = (count) => countFormat.format(count);
const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatLag = (seconds) => `${seconds.toFixed(1)} s`;
const formatRate = (rate) => (rate === null ? "–" : `${formatCount(Math.round(rate))} rows/s`);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const getElement = (id) => document.getElementById(id);

function formatBytes(sizeBytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(sizeBytes, 1)) / 10), units.length - 1);
  return `${(sizeBytes / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Returns the ingest rate of each shard: that of its median replica, so one that catches up does not count.
function computeRates(status, previous) {
  return status.shards.map((shard, shardIndex) => {
    const previousNodes = previous?.shards[shardIndex]?.nodes;
    const elapsedSeconds = previousNodes ? (Date.parse(status.time) - Date.parse(previous.time)) / 1000 : 0;
    if (elapsedSeconds <= 0) return null;
    const rates = shard.nodes.map((node, index) =>
      node.start_time === previousNodes[index].start_time
        ? Math.max(0, node.inserted_row_count - previousNodes[index].inserted_row_count) / elapsedSeconds
        : 0);
    return rates.sort((a, b) => a - b)[1];
  });
}

function renderTotals(status, rates) {
  const nodes = status.shards.flatMap((shard) => shard.nodes);
  const totals = {
    Ingest: formatRate(rates.includes(null) ? null : sumValues(rates, (rate) => rate)),
    Rows: formatCount(sumValues(status.tables, (table) => table.row_count)),
    Parts: formatCount(sumValues(status.tables, (table) => table.part_count)),
    "Size of one copy": formatBytes(sumValues(status.tables, (table) => table.size_bytes)),
    "Highest lag": formatLag(Math.max(...nodes.map((node) => node.lag_seconds))),
    Coordinators: `${status.coordinators.filter((member) => member.has_quorum).length} of ${status.coordinators.length}`,
  };
  getElement("totals").replaceChildren(...Object.entries(totals).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
}

function renderProblems(problems) {
  const items = problems.slice(0, MAX_PROBLEM_COUNT).map((problem) =>
    createElement("li", { "data-state": problem.health },
      createElement("strong", {}, problem.location), ` ${problem.description}`,
      problem.waiting_for ? `. Waits for ${problem.waiting_for.join(", ")}. ` : ". ",
      createElement("span", { class: "muted" }, problem.action)));
  if (problems.length > MAX_PROBLEM_COUNT) {
    items.push(createElement("li", { "data-state": "" }, `${problems.length - MAX_PROBLEM_COUNT} more; lodestone status --all lists them.`));
  }
  getElement("problems").replaceChildren(...items);
  getElement("problems-section").hidden = problems.length === 0;
}

function createReplica(node) {
  const isReachable = node.state !== "unreachable";
  const details = isReachable
    ? [`${formatQuantity(node.row_count, "row")}, ${formatBytes(node.size_bytes)}`, `lag ${formatLag(node.lag_seconds)}`, `${formatBytes(node.disk_free_bytes)} free`]
    : [];
  return createElement("div", { class: "replica", "data-state": node.state, title: [node.name, node.state, node.address, ...(node.zone ? [`zone ${node.zone}`] : []), ...details].join("\n") },
    createElement("strong", {}, `${STATE_SYMBOLS[node.state]} ${node.name}${node.leader_count > 0 ? " ★" : ""}`),
    createElement("span", { class: "detail" }, node.state),
    createElement("span", { class: "parts" }, isReachable ? formatQuantity(node.part_count, "part") : "no answer"),
    ...details.map((detail) => createElement("span", { class: "detail" }, detail)));
}

function renderShards(shards, rates) {
  getElement("shards").className = shards.length > MAX_DETAILED_SHARD_COUNT ? "compact" : "";
  getElement("shards").replaceChildren(...shards.map((shard, index) =>
    createElement("div", { class: "shard", "data-state": shard.health },
      createElement("h3", {}, `Shard ${shard.shard}`, createElement("span", { class: "muted" }, formatRate(rates[index]))),
      ...shard.nodes.map(createReplica))));
}

function createProgress(value, max, incompleteState) {
  return createElement("span", { "data-state": value === max ? "healthy" : incompleteState }, createElement("progress", { value, max }), `${value} of ${max}`);
}

function createRow(cells, numbers) {
  return createElement("tr", {},
    ...cells.map((cell) => createElement("td", {}, cell)),
    ...numbers.map((number) => createElement("td", { class: "number" }, number)));
}

function renderTables({ tables, restores }) {
  getElement("tables").replaceChildren(...tables.map((table) => createRow(
    [table.name, createProgress(table.writable_shard_count, table.shard_count, "critical"), createProgress(table.in_sync_replica_count, 3 * table.shard_count, "degraded")],
    [formatBytes(table.missing_bytes), formatCount(table.row_count), formatCount(table.part_count), formatBytes(table.size_bytes)])));
  getElement("restores").replaceChildren(...restores.map(({ table, shard, report }) => createRow(
    [new Date(report.time).toLocaleString(), table, shard, report.automatic ? "the cluster" : "an operator", report.registry_problem || "current"],
    [formatCount(report.row_count ?? 0), formatBytes(report.fetched_bytes ?? 0), report.missing_parts?.length ?? 0])));
  getElement("restores-section").hidden = restores.length === 0;
}

function renderKafka(views) {
  getElement("kafka").replaceChildren(...views.map((view) => createRow([view.view, view.states], [formatQuantity(view.lag, "message"), view.time_to_current])));
  getElement("kafka-section").hidden = views.length === 0;
}

function renderBanner(state, title, summary) {
  getElement("banner").dataset.state = state;
  getElement("health").textContent = title;
  getElement("summary").textContent = summary;
  document.title = `Lodestone: ${title}`;
}

function renderStatus(status, previous) {
  const rates = computeRates(status, previous);
  getElement("cluster").textContent = status.cluster;
  getElement("source").textContent = `From ${status.node} at ${new Date(status.time).toLocaleTimeString()}. Restore mode: ${status.restore_mode}.` +
    (status.is_finalized ? "" : " The upgrade is not finalized.");
  renderBanner(status.health, status.health, `${status.summary}.`);
  renderTotals(status, rates);
  renderProblems([...status.problems, ...(status.notices ?? []).map((notice) => ({ ...notice, health: "", location: notice.table || "cluster" }))]);
  renderShards(status.shards, rates);
  renderTables(status);
  renderKafka(status.kafka ?? []);
}

async function pollStatus(previous) {
  let status = null;
  try {
    // fetch refuses a URL with credentials, which a relative one would inherit from the page.
    const url = location.origin + location.pathname.replace(/status$/, "api/status");
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    status = await response.json();
    renderStatus(status, previous);
  } catch (error) {
    renderBanner("critical", "no answer", `This node does not answer (${error.message}). The figures below are old; open another node's page.`);
  }
  document.body.classList.toggle("outdated", status === null);
  setTimeout(pollStatus, POLL_INTERVAL_MS, status);
}

getElement("legend").append(
  ...Object.entries(STATE_SYMBOLS).map(([state, symbol]) => createElement("span", { "data-state": state }, `${symbol} ${state}`)),
  createElement("span", { "data-state": "" }, "★ leader"));
pollStatus(null);
