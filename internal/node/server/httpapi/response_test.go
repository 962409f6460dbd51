package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestUnknownOutcomeCausesNoRepeatByDriver(t *testing.T) {
	for _, c := range []struct {
		code               errcode.Code
		isRepeatedByDriver bool
		expectedStatus     int
	}{
		{errcode.UnknownStatusOfInsert, true, http.StatusConflict},
		{errcode.UnknownStatusOfInsert, false, http.StatusServiceUnavailable},
		{errcode.TableIsReadOnly, true, http.StatusServiceUnavailable},
	} {
		recorder := httptest.NewRecorder()
		r := response{writer: recorder, controller: http.NewResponseController(recorder), isRepeatedByDriver: c.isRepeatedByDriver}
		if r.fail(errcode.New(c.code, "insert")); recorder.Code != c.expectedStatus {
			t.Errorf("%+v: status %d", c, recorder.Code)
		}
	}
}
