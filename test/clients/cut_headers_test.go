package clients_test

import "testing"

// The connection ends after the status line. The driver reports no error.
func TestConnectDriverTakesCutHeadersForEmptyResult(t *testing.T) {
	t.Parallel()
	proxy := startCuttingProxy(t, startSmallNode(t).HTTPAddress)
	proxy.nextCut.Store(&connectionCut{marker: "cut_column", limitBytes: len("HTTP/1.1 200 OK\r\n")})
	const statement = "SELECT 1 AS cut_column SETTINGS send_progress_in_http_headers = 0"
	if rowCount, err := defineProgramCounter(newPythonLoader, "query")(t, proxy.makeNode(), statement)(); rowCount != 0 || err != nil {
		t.Errorf("%d rows and error %v, expected the empty result that the driver causes", rowCount, err)
	}
}
