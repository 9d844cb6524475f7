import re
import time
from importlib.metadata import version
from pathlib import Path

import pytest
from calls import Caller, call, rows
from prometheus_client.parser import text_string_to_metric_families


def scrape(craft):
    families = text_string_to_metric_families(craft.get("/metrics")[1].decode())
    return {sample.name: sample for family in families for sample in family.samples}


def test_only_a_saved_batch_ends_a_sensors_silence(fleet):
    craft = Caller(fleet.running, 3)
    before = scrape(craft)["wakemap_sensor_silent_seconds"].value
    assert craft.put(craft.feed(), 1, rows(vx=[1e9] * 3))[0] == 422
    assert scrape(craft)["wakemap_sensor_silent_seconds"].value > before
    began = time.monotonic()
    craft.save(rows())
    assert scrape(craft)["wakemap_sensor_silent_seconds"].value < time.monotonic() - began


def test_the_example_alerts_use_metrics_that_exist(fleet):
    metrics = scrape(Caller(fleet.running))
    assert metrics["wakemap_release_info"].labels == {"version": version("wakemap")}
    rules = (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()
    assert set(re.findall(r"wakemap_\w+", rules)) <= metrics.keys()


def test_a_vessel_that_another_craft_counts_ends_a_sensors_silence(fleet):
    craft, heard = Caller(fleet.running, 4), {"source": "ais"}
    before = scrape(craft)["wakemap_sensor_silent_seconds"].value
    assert craft.write("POST", "/v1/water", heard)[0] == 200  # Lines, but no vessel.
    assert scrape(craft)["wakemap_sensor_silent_seconds"].value > before
    began = time.monotonic()
    assert craft.write("POST", "/v1/water", heard | {"report_s": 0})[0] == 200
    assert scrape(craft)["wakemap_sensor_silent_seconds"].value < time.monotonic() - began


@pytest.mark.long
def test_a_feed_that_saves_nothing_and_has_heard_nothing_shows_as_such(fleet):
    craft = Caller(fleet.running, 2)
    news = {"source": "deaf", "backlog": 9, "stalled_s": 70}
    assert craft.write("POST", "/v1/water", news | {"has_heard": False})[0] == 200
    assert b'wakemap_feed_stalled_seconds{awaits="saving"} 70' in craft.get("/metrics")[1]
    time.sleep(3)
    assert craft.get("/v1/fleet")[1]["craft"][2].get("receiver_silent_s") is None


@pytest.mark.long
def test_the_backlog_of_a_feed_whose_key_is_refused_reads_as_not_known(make_fleet):
    craft, news = Caller(make_fleet(3).running), {"source": "ais", "backlog": 750}
    assert b"wakemap_feed_backlog_rows 0.0" in craft.get("/metrics")[1]
    assert call(craft.api, "POST", "/v1/water", "sensor-revoked", news)[0] == 401
    metrics = craft.get("/metrics")[1]
    assert b'wakemap_calls_total{route="/v1/water",status="401"} 1.0' in metrics
    assert b"wakemap_feed_backlog_rows NaN" in metrics
    assert b'wakemap_feed_stalled_seconds{awaits="saving"} NaN' in metrics
    assert craft.write("POST", "/v1/water", news)[0] == 200
    assert b"wakemap_feed_backlog_rows 750" in craft.get("/metrics")[1]
