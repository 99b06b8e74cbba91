"""What a user sent and saw: a list of timed events, kept as JSON lines."""

import json
import threading
import time


class Record:
    """Appends events to a file as they happen, so that a hung run leaves its evidence."""

    def __init__(self, path):
        self.events = []
        self._file = open(path, "w", buffering=1)
        self._lock = threading.Lock()

    def add(self, kind, **facts):
        event = {"t": time.time(), "kind": kind, **facts}
        with self._lock:
            self.events.append(event)
            self._file.write(json.dumps(event) + "\n")


def load(path):
    with open(path) as file:
        return sorted(map(json.loads, file), key=lambda event: event["t"])


def select(events, kind, **facts):
    """The events of one kind that have all the given facts."""
    return [
        event
        for event in events
        if event["kind"] == kind and all(event.get(k) == v for k, v in facts.items())
    ]
