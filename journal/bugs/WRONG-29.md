# WRONG-29: the prompt removed tabs, and a half-closed native connection got a truncated success

**Found by** an independent test of the clients.

**Cause.** The line editor took a tab for a request to complete. The native server took the end of its input for a Cancel packet, which it answers with
EndOfStream.

**Fix.** The only completion is a tab. The end of the input gets code 394.

**Cost.** The editor does not know the width of a tab, so its cursor can be displaced in such a line.

**Tests.** `TestPromptKeepsPastedTabs` and `TestInterruptedNativeResultEndsWithError`.
