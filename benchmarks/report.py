"""Stores the runs of a comparison, and renders them as a Markdown table and SVG charts."""

import json
import math
import statistics
from collections import defaultdict, namedtuple
from xml.sax.saxutils import escape

# Each producer count gave its system the highest rate; see journal/experiments/kafka-comparison.md.
System = namedtuple("System", "label driver producer_count color")
SYSTEMS = {
    "kafka": System("Kafka", "apache_kafka", 150, "#d55e00"),
    "verdict-stock": System("Verdict, stock producers", "kafka_producer", 1800, "#009e73"),
    "kafka-fsync": System("Kafka with fsync", "apache_kafka", 600, "#cc79a7"),
    "verdict": System("Verdict, native client", "native", 600, "#0072b2"),
}

# The charts draw longer latencies, and failed checkouts, at this value.
MAX_LATENCY_MILLIS = 100_000


def append_run(directory, run):
    with (directory / "results.jsonl").open("a") as results:
        print(json.dumps(run), file=results)


def read_runs(directory):
    path = directory / "results.jsonl"
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def get_latency(measurement, percentile):
    return float(measurement["checkout_latency"][percentile + "_millis"])


def format_table(runs):
    lines = ["| Experiment | System | Producers | txn/s | p50 ms | p99 ms | max ms | Server µs/txn | Failed (committed) | Check |",
             "|---" * 10 + "|"]
    for run in sorted(runs, key=lambda run: (run["experiment"], run["system"], run["producer_count"])):
        result = run["report"]
        outcomes = result["outcomes"]
        numbers = [run["producer_count"], result["commit_rate"],
                   *(get_latency(result, percentile) for percentile in ["p50", "p99", "max"]),
                   result["server_cpu"]["micros_per_transaction"]]
        cells = [run["experiment"], SYSTEMS[run["system"]].label, *(f"{float(number):,.0f}" for number in numbers),
                 f"{outcomes['failed']} ({outcomes['failed_but_committed']})",
                 "passed" if result["passed"] else "FAILED"]
        lines.append("| " + " | ".join(cells) + " |")
    return "\n".join(lines)


def format_peak_summary(runs):
    """Returns a line per system: the median and range of its peak runs at its best producer count."""
    reports = defaultdict(lambda: defaultdict(list))
    for run in runs:
        if run["experiment"] == "peak":
            reports[run["system"]][run["producer_count"]].append(run["report"])
    lines = []
    kafka_rate = None
    for system in (system for system in SYSTEMS if system in reports):
        producer_count, results = max(reports[system].items(), key=lambda item: get_median_rate(item[1]))
        rate = get_median_rate(results)
        if system == "kafka":
            kafka_rate = rate
        lines.append(", ".join([
            f"{SYSTEMS[system].label}: {format_range([result['commit_rate'] for result in results])} txn/s",
            *([f"{rate / kafka_rate:.2f} x Kafka"] if kafka_rate else []),
            f"p99 {format_range([get_latency(result, 'p99') for result in results])} ms",
            f"{format_range([result['server_cpu']['micros_per_transaction'] for result in results])} server µs/txn",
            f"{producer_count} producers",
            f"{sum(result['outcomes']['failed'] for result in results)} failed",
            f"{sum(result['passed'] for result in results)}/{len(results)} checks passed"]))
    return "\n".join(lines)


def get_median_rate(results):
    return statistics.median(result["commit_rate"] for result in results)


def format_range(values):
    numbers = [float(value) for value in values]
    median = f"{statistics.median(numbers):,.0f}"
    return median if len(numbers) == 1 else f"{median} ({min(numbers):,.0f}-{max(numbers):,.0f})"


def write_charts(directory, runs):
    latency_runs = [run for run in runs if run["experiment"] == "latency"]
    if latency_runs:
        peak_runs = [run for run in runs if run["experiment"] == "peak"]
        (directory / "latency-throughput.svg").write_text(draw_throughput_chart(latency_runs, peak_runs))
    failover_runs = [run for run in runs if run["experiment"] == "failover"]
    if failover_runs:
        (directory / "latency-failover.svg").write_text(draw_failover_chart(failover_runs))


def draw_throughput_chart(latency_runs, peak_runs):
    points = defaultdict(list)
    peak_rates = defaultdict(int)
    for run in latency_runs:
        points[run["system"]].append((run["report"]["commit_rate"], get_latency(run["report"], "p99")))
    for run in peak_runs:
        peak_rates[run["system"]] = max(peak_rates[run["system"]], run["report"]["commit_rate"])
    rates = [max(1, rate) for series in points.values() for rate, _ in series] + list(peak_rates.values())
    decades = range(math.floor(math.log10(min(rates))), math.ceil(math.log10(max(rates))) + 1)
    chart = Chart("Checkout latency against throughput (one point per run)", "committed checkouts per second",
                  "p99 latency, ms", [10 ** decade for decade in decades], lambda rate: math.log10(max(1, rate)))
    for system, series in points.items():
        chart.draw_points(series, SYSTEMS[system].color)
    for index, (system, rate) in enumerate(sorted(peak_rates.items(), key=lambda item: item[1])):
        chart.draw_marker(rate, f"peak {rate:,.0f}", SYSTEMS[system].color, index)
    return chart.format_svg(points)


def draw_failover_chart(runs):
    measurement = runs[0]["report"]
    chart = Chart(f"Checkout latency through two failovers at {measurement['arrival_rate']:,.0f} checkouts/s (one line per run)",
                  "arrival time, s", "longest checkout of the second, ms",
                  range(0, measurement["measured_seconds"] + 1, 10), lambda second: second)
    for run in runs:
        seconds = run["report"]["time_series"][run["warmup_seconds"]:]
        chart.draw_line([(index + 0.5, get_latency(second, "max")) for index, second in enumerate(seconds)],
                        SYSTEMS[run["system"]].color)
    for second, label in runs[0]["events"].items():
        chart.draw_marker(int(second) - runs[0]["warmup_seconds"], label, "#444", 0)
    return chart.format_svg({run["system"] for run in runs})


class Chart:
    """An SVG chart with a logarithmic latency axis."""

    WIDTH, HEIGHT = 800, 460
    LEFT, RIGHT, TOP, BOTTOM = 90, 760, 70, 405

    def __init__(self, title, x_label, y_label, x_ticks, scale_x):
        self.x_range = scale_x(x_ticks[0]), scale_x(x_ticks[-1])
        self.scale_x = scale_x
        self.elements = ['<rect width="100%" height="100%" fill="white"/>']
        self.draw_text(self.LEFT, 24, title, 'font-weight="bold" font-size="15"')
        self.draw_text((self.LEFT + self.RIGHT) / 2, self.BOTTOM + 42, x_label, 'text-anchor="middle"')
        self.draw_text(-(self.TOP + self.BOTTOM) / 2, 20, y_label, 'text-anchor="middle" transform="rotate(-90)"')
        for tick in x_ticks:
            self.elements.append(f'<path d="M{self.map_x(tick)} {self.TOP}V{self.BOTTOM}" stroke="#ddd"/>')
            self.draw_text(self.map_x(tick), self.BOTTOM + 20, f"{tick:,}", 'text-anchor="middle"')
        for tick in [1, 10, 100, 1_000, 10_000, MAX_LATENCY_MILLIS]:
            label = "failed" if tick == MAX_LATENCY_MILLIS else f"{tick:,}"
            self.elements.append(f'<path d="M{self.LEFT} {self.map_y(tick)}H{self.RIGHT}" stroke="#ddd"/>')
            self.draw_text(self.LEFT - 8, self.map_y(tick) + 4, label, 'text-anchor="end"')

    def map_x(self, value):
        low, high = self.x_range
        return round(self.LEFT + (self.RIGHT - self.LEFT) * (self.scale_x(value) - low) / (high - low), 1)

    def map_y(self, latency_millis):
        fraction = math.log(min(max(latency_millis, 1), MAX_LATENCY_MILLIS), MAX_LATENCY_MILLIS)
        return round(self.BOTTOM - (self.BOTTOM - self.TOP) * fraction, 1)

    def draw_text(self, x, y, text, attributes):
        self.elements.append(f'<text x="{x}" y="{y}" {attributes}>{escape(text)}</text>')

    def draw_points(self, points, color):
        for x, y in points:
            self.elements.append(f'<circle cx="{self.map_x(x)}" cy="{self.map_y(y)}" r="4" fill="{color}"/>')

    def draw_line(self, points, color):
        coordinates = " ".join(f"{self.map_x(x)},{self.map_y(y)}" for x, y in points)
        self.elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="1.5"/>')

    def draw_marker(self, x, label, color, row_index):
        self.elements.append(
            f'<path d="M{self.map_x(x)} {self.TOP}V{self.BOTTOM}" stroke="{color}" stroke-dasharray="4"/>')
        is_near_edge = self.map_x(x) > self.RIGHT - 60
        self.draw_text(self.map_x(x) + (-4 if is_near_edge else 4), self.BOTTOM - 8 - 15 * row_index, label,
                       f'fill="{color}" text-anchor="{"end" if is_near_edge else "start"}"')

    def format_svg(self, systems):
        x = self.LEFT
        for system in (system for name, system in SYSTEMS.items() if name in systems):
            self.draw_text(x, 52, "■ " + system.label, f'fill="{system.color}"')
            x += 35 + 7 * len(system.label)
        return "\n".join([
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {self.WIDTH} {self.HEIGHT}" '
            'font-family="sans-serif" font-size="13">', *self.elements, "</svg>", ""])
