"""A loader on clickhouse-connect. Usage: loader.py URL (execute SQL | load TABLE BATCH | report SQL)"""

import re
import sys
import time
from datetime import datetime, timedelta, timezone

import clickhouse_connect
from clickhouse_connect.driver.exceptions import DatabaseError

RETRYABLE_CODES = {202, 210, 234, 241, 242, 252, 279, 285, 319, 342, 369, 999}
START_TIME = datetime.fromtimestamp(1700000000, timezone.utc)


def insert_with_retry(client, table, rows, token):
    delay_seconds = 0.1
    while True:
        try:
            return client.insert(table, rows, settings={"insert_deduplication_token": token})
        except DatabaseError as error:
            match = re.search(r"Code: (\d+)", str(error))
            code = int(match[1]) if match else 210  # No code means a network failure.
            if code not in RETRYABLE_CODES:
                raise
            print("retry", code, flush=True)
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, 5)


def make_row(row_id):
    kind = "view" if row_id % 4 else "click"
    note = f"it's {row_id}" if row_id % 2 else None
    return [row_id, START_TIME + timedelta(milliseconds=row_id), kind, note, ["a", kind]]


def main(url, action, *operands):
    client = clickhouse_connect.get_client(dsn=url)
    assert client.ping()
    if action == "execute":
        client.command(operands[0])
    elif action == "load":
        table, batch = operands[0], int(operands[1])
        rows = [make_row(batch * 1000 + index) for index in range(1000)]
        insert_with_retry(client, table, rows, f"batch-{batch}")
    else:
        print(*client.query(operands[0], parameters={"kind": "click", "first": 500}).first_row)


if __name__ == "__main__":
    main(*sys.argv[1:])
