"""Prints every alarming reading, through any replica's failure: python3 follow.py TOKEN URL OTHER_URL

For https, put the "ca" of cluster.json in a file, and name that in SSL_CERT_FILE.
"""

import http.client
import itertools
import json
import sys
import time
import urllib.request

headers: dict[str, str] = {"Authorization": "Bearer " + sys.argv[1]}
for server in itertools.cycle(sys.argv[2:]):
    url = server + "/v1/readings/stream?kind=pressure&above=80&last=1m"
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=5) as lines:
            for line in itertools.takewhile(lambda whole: whole.endswith(b"\n"), lines):
                field, _, text = line.decode().rstrip().partition(": ")
                if field == "id":
                    headers["Last-Event-ID"] = text
                elif field == "data":
                    event = json.loads(text)
                    for reading in event.get("readings", []) + event.get("late", {}).get("readings", []):
                        print(reading["time"], reading["sensor"], reading["value"], flush=True)
                    if "missed" in event:
                        print("MISSED", json.dumps(event["missed"]), flush=True)
    except (OSError, http.client.HTTPException) as error:
        print(server, error, file=sys.stderr)
    time.sleep(0.5)
