"""Plain HTTP calls to a fleet, as an outside program would make them."""

import json
import time
import urllib.error
import urllib.request


def call(api, method, path, key=None, body=None, headers=(), context=None):
    data = body if isinstance(body, bytes | None) else json.dumps(body).encode()
    headers = {"Content-Type": "application/json", **dict(headers)}
    if key:
        headers["Authorization"] = f"Bearer {key}"
    request = urllib.request.Request(api + path, data, headers, method=method)
    try:
        reply = urllib.request.urlopen(request, timeout=30, context=context)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        content = reply.read()
    is_json = reply.headers.get_content_type() == "application/json"
    return reply.status, json.loads(content) if is_json else content, reply.headers


def rows(count=3, **columns):
    plain = {"t": 1.7e9, "x": 1200.0, "y": 31000.0, "vx": 4.0, "vy": -1.0}
    batch = {name: [value] * count for name, value in plain.items()} | columns
    return {name: column for name, column in batch.items() if column is not None}


class Caller:
    """One craft of a running fleet, with the right key for each call."""

    def __init__(self, running, index=0, context=None):
        self.api, self.running, self.context = running.members[index].api, running, context

    def get(self, path, token=None):
        headers = {"Wakemap-Token": token} if token else {}
        return call(self.api, "GET", path, self.running.operator_key, None, headers, self.context)

    def write(self, method, path, body=None, headers=()):
        return call(self.api, method, path, self.running.sensor_key, body, headers, self.context)

    def feed(self):
        return eventually(lambda: self.write("POST", "/v1/feeds")[1].get("feed"))

    def put(self, feed, number, body):
        """Repeats the call for as long as the craft asks for that."""

        def settled():
            status, reply, _ = self.write("PUT", f"/v1/feeds/{feed}/batches/{number}", body)
            return status not in (429, 503) and (status, reply)

        return eventually(settled)

    def save(self, body):
        def saved():
            status, reply = self.put(self.feed(), 1, body)
            return status == 200 and reply

        return eventually(saved)

    def status(self, token=None):
        return eventually(lambda: (r := self.get("/v1/status", token))[0] == 200 and r[1])


def eventually(attempt, within_s=60):
    deadline, trouble = time.monotonic() + within_s, None
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
        except OSError as error:
            trouble = error
        time.sleep(0.1)
    raise AssertionError(f"it never happened (last error: {trouble})")
