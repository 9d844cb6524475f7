// Land and shore from GeoJSON: the craft's own, or a file that the operator chooses.

import { boundsOf } from "./chart.js";
import { byId, paint, patch } from "./dom.js";
import { announce } from "./events.js";
import { near } from "./units.js";

export class Coastline {
  #map;
  #area;
  #renderer;
  #layer = L.geoJSON();

  constructor(map, area) {
    this.#map = map;
    this.#area = boundsOf(area, area.lon);
    map.createPane("coastline").style.zIndex = 200;
    this.#renderer = L.canvas({ pane: "coastline", padding: 0.5 });
    map.on("repaint", () => this.#layer.setStyle(style));

    const input = byId("coast-file");
    byId("coast").onclick = () => input.click();
    input.onchange = async () => {
      const [file] = input.files;
      try {
        this.#show(JSON.parse(await file.text()));
        announce(`Coastline from ${file.name}`);
      } catch (error) {
        announce(`${file.name} cannot be drawn as GeoJSON. ${error.message}`, "var(--alarm)");
      }
      input.value = "";
    };
  }

  /** Draws the craft's coastline, if it has one. False if it should be asked again. */
  async load(session) {
    let geojson;
    try {
      geojson = await session.read("v1/coastline");
    } catch (error) {
      return error.status === 404;
    }
    try {
      this.#show(geojson);
    } catch (error) {
      announce(`The craft's coastline cannot be drawn. ${error.message}`, "var(--alarm)");
    }
    return true;
  }

  #show(geojson) {
    const centreLon = this.#area.getCenter().lng;
    const layer = L.geoJSON(geojson, {
      style,
      renderer: this.#renderer,
      interactive: false,
      pointToLayer: () => null,
      coordsToLatLng([lon, lat]) {
        if (!(Math.abs(lon) <= 360 && Math.abs(lat) <= 90)) {
          throw new Error("Its coordinates are not degrees; save it in WGS 84 (EPSG:4326).");
        }
        return L.latLng(lat, Math.abs(centreLon) > 170 ? near(lon, centreLon) : lon);
      },
    });
    if (!layer.getBounds().isValid()) throw new Error("It has no lines or polygons.");
    if (!layer.getBounds().intersects(this.#area.pad(10))) {
      throw new Error("It lies far from this area; longitude must come before latitude.");
    }
    this.#layer.remove();
    this.#layer = layer.addTo(this.#map);
    patch(byId("credit"), String(geojson.properties?.credit ?? ""));
  }
}

const style = () => ({ color: paint("--shore"), weight: 1, fillColor: paint("--land"), fillOpacity: 1 });
