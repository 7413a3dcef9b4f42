import { createElement } from "./dom.js";
import uPlot from "./uPlot.esm.js";

const WINDOW_SECONDS = 300;
const MIN_WINDOW_SECONDS = 60;
const HEIGHT_PIXELS = 130;
const AXIS_STYLE = {
  stroke: "#7d8899",
  grid: { stroke: "#7d889933", width: 1 },
  ticks: { show: false },
};
const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const AXIS_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact" });

const formatClock = (seconds) => new Date(seconds * 1000).toISOString().slice(11, 19);

/** A card with the latest value of one series and its last five minutes. */
export class Chart {
  #samples = [];
  #latestValue = createElement("output", {}, "–");
  #plot;

  constructor(title, color) {
    const plotArea = createElement("div", { className: "chart" });
    const heading = createElement("h3", { className: "muted" }, title);
    this.element = createElement(
      "section",
      { className: "card" },
      heading,
      this.#latestValue,
      plotArea,
    );
    const options = {
      width: 200,
      height: HEIGHT_PIXELS,
      legend: { show: false },
      cursor: { show: false },
      scales: {
        x: { range: (plot, min, max) => [Math.min(min, max - MIN_WINDOW_SECONDS), max] },
        y: { range: (plot, min, max) => [0, Math.max(1, max * 1.1)] },
      },
      axes: [
        { ...AXIS_STYLE, size: 24, space: 80, values: (plot, ticks) => ticks.map(formatClock) },
        { ...AXIS_STYLE, size: 40, values: (plot, ticks) => ticks.map(AXIS_FORMAT.format) },
      ],
      series: [{}, { stroke: color, fill: `${color}22`, width: 2, points: { show: false } }],
    };
    this.#plot = new uPlot(options, [[], []], plotArea);
    new ResizeObserver(([entry]) =>
      this.#plot.setSize({ width: entry.contentRect.width, height: HEIGHT_PIXELS }),
    ).observe(plotArea);
  }

  /** A null `value` is unknown, and leaves a gap. */
  addSample(value) {
    const seconds = Date.now() / 1000;
    this.#samples = this.#samples.filter((sample) => sample.seconds > seconds - WINDOW_SECONDS);
    this.#samples.push({ seconds, value });
    this.#latestValue.value = value === null ? "–" : NUMBER_FORMAT.format(value);
    this.#plot.setData([
      this.#samples.map((sample) => sample.seconds),
      this.#samples.map((sample) => sample.value),
    ]);
  }
}
