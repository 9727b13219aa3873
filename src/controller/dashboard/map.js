// The world map. One unit is one degree, and an area stands for a rate.

import { fill, percent, si, svg, tone } from "./draw.js";

/** Rough coasts, as longitude and latitude in turn. They only place the dots. */
const LAND = [
  [-166, 68, -156, 71, -128, 70, -96, 68, -84, 69, -94, 60, -82, 53, -77, 62, -65, 60, -56, 52, -70, 43, -76, 36, -81, 31, -80, 25, -84, 30, -97, 29, -96, 19, -87, 21, -83, 11, -77, 8, -85, 9, -105, 19, -117, 32, -124, 41, -125, 50, -140, 60, -162, 56],
  [-77, 8, -72, 12, -61, 10, -51, 4, -35, -6, -40, -21, -48, -27, -57, -38, -65, -42, -68, -55, -75, -51, -70, -19, -81, -5],
  [-58, 76, -20, 76, -22, 70, -40, 65, -44, 60, -53, 66],
  [-17, 15, -16, 23, -6, 36, 10, 37, 19, 31, 32, 31, 43, 12, 51, 12, 39, -5, 41, -15, 33, -28, 26, -34, 18, -34, 12, -17, 13, -7, 9, 4, -8, 4],
  [-9, 37, -9, 43, -1, 44, -4, 48, 8, 54, 21, 55, 29, 60, 21, 61, 23, 66, 17, 61, 14, 55, 5, 59, 14, 68, 27, 71, 44, 67, 70, 72, 105, 76, 142, 72, 179, 68, 178, 63, 163, 59, 157, 51, 155, 60, 137, 55, 140, 48, 128, 40, 129, 35, 119, 39, 122, 30, 116, 22, 107, 20, 109, 12, 105, 9, 101, 13, 104, 1, 98, 8, 97, 17, 90, 22, 81, 15, 78, 8, 72, 21, 66, 25, 57, 26, 48, 30, 52, 24, 60, 22, 52, 15, 44, 13, 34, 29, 36, 36, 27, 37, 22, 37, 14, 45, 17, 39, 9, 44, 3, 43, -2, 37],
  [-10, 52, -6, 58, -2, 58, 2, 51, -5, 50],
  [130, 32, 141, 35, 145, 44, 141, 45, 138, 38],
  [95, 6, 106, -3, 116, -9, 105, -7],
  [109, 1, 117, 7, 119, 1, 116, -4, 110, -3],
  [120, 18, 123, 18, 127, 7, 122, 6],
  [131, -1, 146, -4, 150, -10, 138, -8],
  [44, -16, 50, -13, 47, -25, 43, -24],
  [114, -22, 131, -12, 140, -17, 142, -11, 153, -26, 150, -38, 140, -38, 131, -32, 115, -34],
  [166, -46, 173, -35, 178, -38, 170, -47],
];

function landDots() {
  const canvas = document.createElement("canvas").getContext("2d");
  const coasts = new Path2D(LAND.map((coast) => `M${coast.join(" ")}Z`).join(""));
  let dots = "";
  for (let latitude = -57; latitude < 76; latitude += 2) {
    for (let longitude = -169; longitude < 180; longitude += 2) {
      if (canvas?.isPointInPath(coasts, longitude, latitude)) dots += `M${longitude} ${-latitude}h0`;
    }
  }
  return svg("path", { class: "land", d: dots });
}

const land = landDots();

/** @param {import("./main.js").View} view */
export function drawMap({ sites, origins }) {
  const largest = Math.max(...sites.map((site) => site.capacity));
  const marks = [...sites].reverse().map((site) => {
    const centre = { cx: site.location[1], cy: -site.location[0] };
    const radius = Math.max(1, 4 * Math.sqrt(site.capacity / largest));
    return svg("g", { class: site.up ? tone(site.fullness) : "bad" },
      svg("title", {}, `${site.name}: ${site.up ? percent(site.fullness) : "down"} of ${si(site.capacity, "bit/s")}`),
      svg("circle", { ...centre, r: radius * Math.sqrt(Math.min(site.fullness, 6)), class: "load" }),
      svg("circle", { ...centre, r: radius, class: site.announcing ? "capacity" : "capacity silent" }));
  });
  const squares = origins.map(({ name, location }) =>
    svg("rect", { x: location[1] - 1, y: -location[0] - 1, width: 2, height: 2 }, svg("title", {}, name)));
  fill("map", land, ...marks, ...squares);
}
