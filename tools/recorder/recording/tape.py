"""The record as it is written.

It is DIR/record.jsonl.gz. Each line has a type `t`, the time `s` at which the request left and the time `r` at which its reply had arrived.
"""

import gzip
import json
import os
import pathlib
import threading
from collections.abc import Callable
from typing import Any

from common import now


class Tape:
    def __init__(self, folder: str) -> None:
        os.makedirs(folder)
        self.folder, self.serial = folder, 0
        self.over, self.lock = threading.Event(), threading.Lock()
        self.threads: list[threading.Thread] = []
        self.out = gzip.open(os.path.join(folder, "record.jsonl.gz"), "wt", compresslevel=1)

    def put(self, t: str, **entry: Any) -> None:
        line = json.dumps(dict(t=t, **entry)) + "\n"
        with self.lock:
            if not self.out.closed:
                self.out.write(line)

    def say(self, what: str, **more: Any) -> None:
        """Tells the checker something that only the drill knows."""
        self.put("say", s=now(), what=what, **more)

    def unique(self, prefix: str) -> str:
        with self.lock:
            self.serial += 1
            return "%s%d" % (prefix, self.serial)

    def spawn(self, target: Callable[..., object], *args: Any) -> None:
        def guarded() -> None:
            try:
                target(*args)
            except Exception as e:  # A client that died would pass for a quiet one.
                self.put("recorder-error", s=now(), error="%s: %r" % (target.__name__, e))
                raise

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self.threads.append(thread)

    def expect(self, promise: str, rule: str, holds: object, text: object = "") -> None:
        """Records the outcome of a rule that only this drill can apply."""
        self.put("expect", s=now(), promise=promise, rule=rule, holds=bool(holds), text=str(text))

    def known_issue(self, issue: str, promise: str, rule: str, words: str = "") -> None:
        """Says that the drill must break this rule, for one of the manual's known issues. Only a breach that has these words counts."""
        self.say("known-issue", issue=issue, promise=promise, rule=rule, words=words)

    def write(self, name: str, text: str) -> str:
        """Writes a file beside the record, and returns its path."""
        file = pathlib.Path(self.folder, name)
        file.write_text(text)
        return str(file)
