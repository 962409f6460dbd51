# LEAD-209: wrong passwords could starve the first login of a user

**Found by** a model, by reading the manual. Another reproduced it on a real process: beside 600 connections with ever new wrong passwords from another address, a first correct login had no answer for 30 s.

**Cause.** A node computes one bcrypt hash at a time, in the order of arrival, and knows no correct password after a start.

**Fix.** The hosts of the clients take turns. The same login took 0.07 s.

**Options.** Turns by user name would protect the users behind one proxy, but a client can vary the name, and one queue for all unknown names would reveal which exist.

**Left.** Clients of one host share its turn.

**Test.** `TestWrongPasswordsOfOneHostDelayOthersByOneCheck`.
