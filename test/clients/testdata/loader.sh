#!/bin/sh
# A loader on curl. Usage: loader.sh URL (execute SQL | load TABLE BATCH | report SQL)
set -eu
url=$1

case $2 in
execute)
	curl -sS --fail-with-body "$url" --data-binary "$3" >&2
	;;
load)
	directory=$(mktemp -d)
	trap 'rm -r "$directory"' EXIT
	awk -v first=$(($4 * 1000)) 'BEGIN {
		print "kind,id,time,note,tags"
		for (id = first; id < first + 1000; id++) {
			kind = id % 4 ? "view" : "click"
			note = id % 2 ? "it\047s " id : "\\N"
			printf "%s,%d,%d.%03d,%s,\"[\047a\047,\047%s\047]\"\n", kind, id, 1700000000 + int(id / 1000), id % 1000, note, kind
		}
	}' | gzip >"$directory/batch.csv.gz"
	# curl repeats the request after status 503, as Retry-After says, and prints the body of each refusal.
	{
		curl -sS --no-buffer --fail-with-body --retry 60 --retry-connrefused -H 'Content-Encoding: gzip' \
			"$url/?query=INSERT+INTO+$3+FORMAT+CSVWithNames&insert_deduplication_token=batch-$4" \
			--data-binary "@$directory/batch.csv.gz" && touch "$directory/saved"
	} | while read -r _ code _; do echo "retry ${code%.}"; done
	test -e "$directory/saved"
	;;
report)
	curl -sS --fail-with-body --get "$url" --data-urlencode "query=$3" -d param_kind=click -d param_first=500
	;;
esac
