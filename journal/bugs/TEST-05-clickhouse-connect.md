# TEST-05-clickhouse-connect: CI did not run the driver

**Found by** a review of the checks. The tests of clickhouse-connect skipped themselves in CI, because nothing installed it.

**Fix.** `make install-python-packages` installs 0.15.1 with micromamba, `.ci/run` calls it, and `make test` uses it.

**Cost.** CI needs micromamba and 224 MB.

**Tests.** The `clickhouse_connect` cases of `go test ./test/clients`.
