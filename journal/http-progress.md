# Progress over HTTP

Clients set `send_progress_in_http_headers` so that a long query does not exceed their read timeout. ClickHouse sends the status 200,
and then one header line at a time. `net/http` cannot send a partial header.

| Option | Result |
| --- | --- |
| Take over the connection, and write what ClickHouse writes | Not built. A refused `INSERT ... SELECT` would have the status 200. |
| Interim responses with the status 102 | Not built. Python's `http.client` skips only the status 100. |
| **Interim responses with the status 100** | Chosen. An error keeps its status. |

Proxies were not tested.
