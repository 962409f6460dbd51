package errcode

// HideValues returns err for a log or a status, which must not keep the values of rows after their erasure. The message of a
// permanent error can quote the row for which an expression has failed, so only its code remains.
func HideValues(err error) error {
	if err == nil || IsInternal(err) || Get(err).IsRetryable() {
		return err
	}
	code := Get(err)
	return New(code, "code %d (%s), whose message can quote a row", code, code)
}
