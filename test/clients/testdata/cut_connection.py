"""Uses clickhouse-connect through a proxy that cuts connections. Usage: cut_connection.py URL (read SQL | upload METHOD TABLE PATH)"""

import logging
import sys
import time

import clickhouse_connect
from clickhouse_connect.driver.exceptions import OperationalError
from clickhouse_connect.driver.tools import insert_file


def read_results(client, statement):
    """Run statement for each line of standard input, which names the method. Print the row count, or "error"."""
    for method in sys.stdin:
        try:
            if method.strip() == "stream":
                with client.query_column_block_stream(statement) as stream:
                    print(sum(len(block[0]) for block in stream), flush=True)
            elif method.strip() == "command":
                print(client.command(statement).written_rows, flush=True)
            else:
                print(client.query(statement, column_oriented=True).row_count, flush=True)
        except Exception:
            print("error", flush=True)


def upload_file(client, method, table, path):
    """Insert the file at path, and retry after HTTP 503 or a network failure. method is "insert" or a format name."""
    for remaining_attempts in reversed(range(100)):
        try:
            if method != "insert":
                return insert_file(client, table, path, fmt=method)
            with open(path) as file:
                return client.insert(table, [[int(line)] for line in file])
        except OperationalError:
            if remaining_attempts == 0:
                raise
            time.sleep(0.1)


if __name__ == "__main__":
    logging.disable(logging.ERROR)
    url, action, *operands = sys.argv[1:]
    {"read": read_results, "upload": upload_file}[action](clickhouse_connect.get_client(dsn=url), *operands)
