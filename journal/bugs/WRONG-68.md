# WRONG-68: the indentation after FORMAT became a row

**Found by** an independent test of the clients. A statement from a multi-line string ended with a line feed and three spaces. A table of one column got those as a row, before the rows of standard input.

**Cause.** The shell took white space for an absence of inline data, but sent it. The server put the rest of the `query` parameter before the body.

**Fix.** The shell omits it. The server ignores it too if the request has a body, which covers other clients.

**Cost.** A first row that is only white space must be in the body.

**Tests.** `TestIndentationAfterFormatIsNotSent` and `TestIndentationInQueryParameterIsNoData`.
