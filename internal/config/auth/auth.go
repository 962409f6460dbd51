// Package auth authenticates clients and assigns them roles. It also creates and loads the certificates
// of a cluster, and protects HTTP listeners from web pages that run in a browser.
package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// DefaultUserName is the user of a client that names none.
const DefaultUserName = "default"

// Role is a level of access. Each role includes the ones before it. The zero value permits nothing.
type Role uint8

// The roles.
const (
	ReadOnly  Role = iota + 1 // SELECT, SHOW, DESCRIBE, cluster status and metrics.
	ReadWrite                 // Also INSERT.
	Admin                     // Also DDL, SYSTEM statements, other users' queries, restore and profiles.
)

var roleNames = []string{"none", "read-only", "read-write", "admin"}

func (r Role) String() string { return roleNames[r] }

// MarshalText returns the name of the role.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText parses the name of a role.
func (r *Role) UnmarshalText(text []byte) error {
	index := slices.Index(roleNames, string(text))
	if index < 0 {
		return fmt.Errorf("unknown role %q, expected read-only, read-write or admin", text)
	}
	*r = Role(index)
	return nil
}

// User is an authenticated client.
type User struct {
	Name string
	Role Role
}

// RequireRole returns an AccessDenied error that names action, unless the user has at least role.
func (u User) RequireRole(role Role, action string) error {
	if u.Role >= role {
		return nil
	}
	return errcode.New(errcode.AccessDenied, "%s requires the role %s, but user %q has the role %s", action, role, u.Name, u.Role)
}

// Account is a user in the configuration.
type Account struct {
	Name         string `toml:"name"`
	Role         Role   `toml:"role"`
	PasswordHash string `toml:"password_hash"` // From HashPassword.
}

// HashPassword returns a salted bcrypt hash of password, which has at most 72 bytes.
func HashPassword(password string) (string, error) {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	return string(hash), err
}

// ValidatePasswordHash returns an error unless hash has the form that HashPassword returns.
func ValidatePasswordHash(hash string) error {
	_, err := bcrypt.Cost([]byte(hash))
	return err
}

// Authenticator checks passwords. It is safe for concurrent use.
type Authenticator struct {
	accounts atomic.Pointer[accountTable]
	cacheKey []byte
	hashSlot *hashSlot
	// checks gives the concurrent logins with the same credentials one position in the queue for hashSlot. There are
	// many after a start, and when clients still send a password that has been changed.
	checks      singleflight.Group
	compareHash func(hash, password []byte) error
}

type accountTable struct {
	byName map[string]*accountState
	// dummyHash is checked for unknown users, so that the response time does not reveal which users exist.
	dummyHash string
}

type accountState struct {
	Account
	// verifiedDigest is a keyed digest of the password that last passed bcrypt. Comparing with it takes
	// about 1 µs, and bcrypt takes about 70 ms.
	verifiedDigest atomic.Pointer[[]byte]
}

// NewAuthenticator returns an authenticator for accounts. Without accounts it is open: every client is
// an admin, whatever credentials it sends.
func NewAuthenticator(accounts []Account) *Authenticator {
	authenticator := &Authenticator{cacheKey: []byte(rand.Text()), hashSlot: newHashSlot(), compareHash: bcrypt.CompareHashAndPassword}
	authenticator.SetAccounts(accounts)
	return authenticator
}

// SetAccounts replaces the accounts. An empty list changes nothing, so a reload never opens a node.
func (a *Authenticator) SetAccounts(accounts []Account) {
	if len(accounts) == 0 {
		return
	}
	table := &accountTable{byName: map[string]*accountState{}, dummyHash: accounts[0].PasswordHash}
	previousTable := cmp.Or(a.accounts.Load(), &accountTable{})
	for _, account := range accounts {
		state := &accountState{Account: account}
		if previous := previousTable.byName[account.Name]; previous != nil && previous.PasswordHash == account.PasswordHash {
			state.verifiedDigest.Store(previous.verifiedDigest.Load())
		}
		table.byName[account.Name] = state
	}
	a.accounts.Store(table)
}

// IsOpen reports whether there are no accounts.
func (a *Authenticator) IsOpen() bool { return a.accounts.Load() == nil }

// Authenticate returns the user, or an AuthenticationFailed error. An empty name is DefaultUserName.
// clientAddress has the form host:port.
func (a *Authenticator) Authenticate(ctx context.Context, clientAddress, name, password string) (User, error) {
	if name == "" {
		name = DefaultUserName
	}
	table := a.accounts.Load()
	if table == nil {
		return User{Name: name, Role: Admin}, nil
	}
	account, isKnown := table.byName[name]
	if !isKnown {
		account = &accountState{Account: Account{Name: name, PasswordHash: table.dummyHash}}
	}
	isValid, err := a.verifyPassword(ctx, clientAddress, account, password)
	if err != nil {
		return User{}, err
	}
	if !isValid || !isKnown {
		return User{}, errcode.New(errcode.AuthenticationFailed, "authentication of user %.100q failed: the password is wrong or the user does not exist", name)
	}
	return User{Name: name, Role: account.Role}, nil
}

func (a *Authenticator) verifyPassword(ctx context.Context, clientAddress string, account *accountState, password string) (bool, error) {
	hasher := hmac.New(sha256.New, a.cacheKey)
	hasher.Write([]byte(password))
	digest := hasher.Sum(nil)
	for {
		if verified := account.verifiedDigest.Load(); verified != nil && hmac.Equal(*verified, digest) {
			return true, nil
		}
		if err := ctx.Err(); err != nil {
			return false, err
		}
		results := a.checks.DoChan(string(digest)+account.PasswordHash+account.Name, func() (any, error) {
			release, err := a.hashSlot.acquire(ctx, clientAddress)
			if err != nil {
				return false, err
			}
			defer release()
			isValid := a.compareHash([]byte(account.PasswordHash), []byte(password)) == nil
			if isValid {
				account.verifiedDigest.Store(&digest)
			}
			return isValid, nil
		})
		select {
		case result := <-results:
			if result.Err == nil { // Otherwise the client that began the check has left.
				return result.Val.(bool), nil
			}
		case <-ctx.Done():
		}
	}
}
