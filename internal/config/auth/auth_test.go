package auth

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func newTestAuthenticator(t testing.TB, cost int) *Authenticator {
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), cost)
	if err != nil {
		t.Fatal(err)
	}
	return NewAuthenticator([]Account{{Name: "writer", Role: ReadWrite, PasswordHash: string(hash)}})
}

func TestAuthenticate(t *testing.T) {
	authenticator := newTestAuthenticator(t, bcrypt.MinCost)
	// The order matters: a wrong password follows a cached one, and the unknown user sends the password of the decoy hash.
	for _, test := range []struct {
		name, password string
		expected       User
	}{
		{"writer", "wrong", User{}},
		{"writer", "secret", User{"writer", ReadWrite}},
		{"writer", "secret", User{"writer", ReadWrite}},
		{"writer", "secret2", User{}},
		{"writer", "", User{}},
		{"unknown", "secret", User{}},
		{"", "", User{}},
	} {
		actual, err := authenticator.Authenticate(t.Context(), "client:1", test.name, test.password)
		if actual != test.expected || errcode.Is(err, errcode.AuthenticationFailed) != (test.expected == User{}) {
			t.Errorf("Authenticate(%q, %q) = %v, %v, expected %v", test.name, test.password, actual, err, test.expected)
		}
	}
}

func TestPasswordChangeDelaysNoOtherLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hashDuration, dashboardCount = 70 * time.Millisecond, 200
		accounts := []Account{{Name: "writer", PasswordHash: "unchanged"}, {Name: "reader", PasswordHash: "old"}}
		authenticator := NewAuthenticator(accounts)
		authenticator.compareHash = func(hash, password []byte) error {
			time.Sleep(hashDuration)
			if string(hash) != string(password) {
				return bcrypt.ErrMismatchedHashAndPassword
			}
			return nil
		}
		checkLogin := func(name, password string, isValid bool, maxHashCount int) {
			start, limit := time.Now(), time.Duration(maxHashCount)*hashDuration
			_, err := authenticator.Authenticate(t.Context(), "client:1", name, password)
			if isValid && err != nil || !isValid && !errcode.Is(err, errcode.AuthenticationFailed) || time.Since(start) > limit {
				t.Errorf("login of %s with %q: error %v after %v of simulated time", name, password, err, time.Since(start))
			}
		}
		checkLogin("writer", "unchanged", true, 1)
		checkLogin("reader", "old", true, 1)
		accounts[1].PasswordHash = "new"
		authenticator.SetAccounts(accounts)
		var clients sync.WaitGroup
		clients.Go(func() { checkLogin("unknown", "unchanged", false, 1) })
		synctest.Wait()
		// The dashboards join the check of a client that leaves while it is queued.
		ctx, cancel := context.WithCancel(t.Context())
		clients.Go(func() { _, _ = authenticator.Authenticate(ctx, "client:1", "reader", "old") })
		synctest.Wait()
		for range dashboardCount {
			clients.Go(func() { checkLogin("reader", "old", false, 3) })
		}
		synctest.Wait()
		cancel()
		checkLogin("writer", "unchanged", true, 0)
		checkLogin("reader", "new", true, 3)
		clients.Wait()
	})
}

func TestRequireRole(t *testing.T) {
	for role := range Admin + 1 {
		for required := ReadOnly; required <= Admin; required++ {
			err := User{Role: role}.RequireRole(required, "action")
			if errcode.Is(err, errcode.AccessDenied) != (role < required) {
				t.Errorf("role %s, required %s: error %v", role, required, err)
			}
		}
	}
}

func TestAuthenticateRequest(t *testing.T) {
	open, closed := NewAuthenticator(nil), newTestAuthenticator(t, bcrypt.MinCost)
	for name, test := range map[string]struct {
		authenticator *Authenticator
		request       string // The method, the URL, and headers as name=value.
		expected      errcode.Code
	}{
		"plain client":        {open, "POST http://127.0.0.1:8123/", 0},
		"IPv6 loopback":       {open, "POST http://[::1]:8123/", 0},
		"own page":            {open, "POST http://localhost:8123/ Sec-Fetch-Site=same-origin Origin=http://localhost:8123", 0},
		"link to the page":    {open, "GET http://localhost:8123/status Sec-Fetch-Site=cross-site Sec-Fetch-Dest=document", 0},
		"link with a query":   {open, "GET http://localhost:8123/?query=1 Sec-Fetch-Site=cross-site Sec-Fetch-Dest=document", errcode.AccessDenied},
		"cross-site form":     {open, "POST http://localhost:8123/ Sec-Fetch-Site=cross-site Sec-Fetch-Dest=document", errcode.AccessDenied},
		"page on other port":  {open, "POST http://localhost:8123/ Sec-Fetch-Site=same-site", errcode.AccessDenied},
		"old browser":         {open, "POST http://localhost:8123/ Origin=http://page.example", errcode.AccessDenied},
		"sandboxed page":      {open, "POST http://localhost:8123/ Origin=null", errcode.AccessDenied},
		"DNS rebinding":       {open, "POST http://page.example:8123/ Sec-Fetch-Site=same-origin", errcode.AccessDenied},
		"no credentials":      {closed, "POST http://node.example/", errcode.AuthenticationFailed},
		"headers":             {closed, "POST http://node.example/ X-ClickHouse-User=writer X-ClickHouse-Key=secret", 0},
		"URL parameters":      {closed, "POST http://node.example/?user=writer&password=secret", 0},
		"cached by a browser": {closed, "POST http://node.example/?user=writer&password=secret Sec-Fetch-Site=cross-site", errcode.AccessDenied},
	} {
		fields := strings.Fields(test.request)
		request := httptest.NewRequest(fields[0], fields[1], nil)
		for _, header := range fields[2:] {
			key, value, _ := strings.Cut(header, "=")
			request.Header.Set(key, value)
		}
		_, err := test.authenticator.AuthenticateRequest(request)
		if test.expected == 0 && err != nil || test.expected != 0 && !errcode.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected code %d", name, err, test.expected)
		}
	}
}

func BenchmarkAuthenticate(b *testing.B) {
	authenticator := newTestAuthenticator(b, bcrypt.DefaultCost)
	for name, password := range map[string]string{"cached": "secret", "bcrypt": "wrong"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = authenticator.Authenticate(b.Context(), "client:1", "writer", password)
			}
		})
	}
}

func TestWrongPasswordsOfOneHostDelayOthersByOneCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hashDuration = 70 * time.Millisecond
		authenticator := NewAuthenticator([]Account{{Name: "writer", PasswordHash: "right"}})
		authenticator.compareHash = func(hash, password []byte) error {
			if time.Sleep(hashDuration); string(hash) != string(password) {
				return bcrypt.ErrMismatchedHashAndPassword
			}
			return nil
		}
		var clients sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		for index := range 1000 {
			clients.Go(func() {
				_, _ = authenticator.Authenticate(ctx, fmt.Sprint("other:", index), "writer", fmt.Sprint(index))
			})
		}
		synctest.Wait()
		start := time.Now()
		if _, err := authenticator.Authenticate(t.Context(), "client:1", "writer", "right"); err != nil || time.Since(start) > 2*hashDuration {
			t.Errorf("error %v after %v of simulated time, expected success within two checks", err, time.Since(start))
		}
		cancel()
		clients.Wait()
		time.Sleep(2 * hashDuration)
		synctest.Wait()
		if hostCount := len(authenticator.hashSlot.byHost); hostCount > 0 {
			t.Errorf("%d hosts have a queue after their logins have ended", hostCount)
		}
	})
}
