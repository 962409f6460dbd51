"""Usage: runner.py LIBRARY_PATH DATA_DIRECTORY

Runs statements on the ClickHouse engine in libchdb.so, which opens no listening socket.

A request on stdin is one JSON line with "format" and "size_bytes", then that many bytes of SQL. A response on stdout
is one JSON line with "error", "size_bytes" and "elapsed_ns", then that many bytes of output.
"""
import ctypes
import json
import os
import sys
import time
from xml.sax.saxutils import escape

# The pool sizes are the defaults of the ClickHouse server. Those of chdb are 1 or 2 threads.
CONFIG = """<clickhouse>
<timezone>UTC</timezone>
<send_crash_reports><enabled>false</enabled></send_crash_reports>
<background_pool_size>16</background_pool_size>
<background_common_pool_size>8</background_common_pool_size>
<background_schedule_pool_size>64</background_schedule_pool_size>
<backups><allowed_path>{backup_directory}</allowed_path></backups>
</clickhouse>"""


def load_library(path: str) -> ctypes.CDLL:
    library = ctypes.CDLL(path)
    handle, text = ctypes.c_void_p, ctypes.c_char_p
    signatures = {
        "chdb_connect": (ctypes.POINTER(handle), [ctypes.c_int, ctypes.POINTER(text)]),
        "chdb_close_conn": (None, [ctypes.POINTER(handle)]),
        "chdb_query": (handle, [handle, text, text]),
        "chdb_result_error": (text, [handle]),
        "chdb_result_buffer": (handle, [handle]),
        "chdb_result_length": (ctypes.c_size_t, [handle]),
        "chdb_destroy_query_result": (None, [handle]),
    }
    for name, (result_type, argument_types) in signatures.items():
        getattr(library, name).restype = result_type
        getattr(library, name).argtypes = argument_types
    return library


def run_query(library: ctypes.CDLL, connection: int, query: bytes, output_format: str) -> bytes:
    """Return the encoded response to one request."""
    start_ns = time.perf_counter_ns()
    result = library.chdb_query(connection, query, output_format.encode())
    elapsed_ns = time.perf_counter_ns() - start_ns
    error: bytes = library.chdb_result_error(result) or b""
    output = b"" if error else ctypes.string_at(library.chdb_result_buffer(result), library.chdb_result_length(result))
    library.chdb_destroy_query_result(result)
    if error:
        # A failed query can leave the start of its output in a buffer, from which the next query would take it.
        library.chdb_destroy_query_result(library.chdb_query(connection, b"SELECT 1", b"TabSeparated"))
    header = {"error": error.decode(errors="replace"), "size_bytes": len(output), "elapsed_ns": elapsed_ns}
    return json.dumps(header).encode() + b"\n" + output


def main(library_path: str, data_directory: str) -> None:
    # The engine gets no access to the pipes: it would read stdin as the data of an INSERT.
    requests, responses = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "wb")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)

    config_path = os.path.join(data_directory, "config.xml")
    with open(config_path, "w", encoding="utf-8") as config_file:
        config_file.write(CONFIG.format(backup_directory=escape(os.path.abspath(os.path.join(data_directory, "backups")))))
    library = load_library(library_path)
    arguments = [b"clickhouse", f"--path={data_directory}".encode(), f"--config-file={config_path}".encode()]
    connection = library.chdb_connect(len(arguments), (ctypes.c_char_p * len(arguments))(*arguments))
    if not connection:
        sys.exit(f"chdb_connect failed for data_directory={data_directory}")
    while line := requests.readline():
        request = json.loads(line)
        responses.write(run_query(library, connection[0], requests.read(request["size_bytes"]), request["format"]))
        responses.flush()
    library.chdb_close_conn(connection)


if __name__ == "__main__":
    main(*sys.argv[1:])
