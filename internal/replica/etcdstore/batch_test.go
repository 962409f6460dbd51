package etcdstore_test

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

type outcome struct {
	registry.Result
	err error
}

// newAppend replaces the head previousHead, or an absent one if that is empty, with head.
func newAppend(previousHead, head string) *registry.Transaction {
	transaction := &registry.Transaction{
		Purpose: registry.PurposeAppend, CountKeys: true, Puts: []registry.KeyValue{{Key: registry.HeadKey, Value: []byte(head)}},
	}
	if previousHead != "" {
		transaction.Guard.Head = []byte(previousHead)
	}
	return transaction
}

func execute(t *testing.T, store *etcdstore.Store, table int, transaction *registry.Transaction, attempt int) outcome {
	result, err := store.Execute(t.Context(), manifest.GroupID{Table: fmt.Sprint(table), Shard: 1}, transaction, attempt)
	return outcome{result, err}
}

// executeBatch runs each transaction in the table of its index, all in one batch. beforeSend can be nil.
func executeBatch(t *testing.T, store *etcdstore.Store, transactions []*registry.Transaction, beforeSend func()) []outcome {
	countJoined, send := store.HoldBatch(t.Context())
	outcomes := make([]outcome, len(transactions))
	var callers sync.WaitGroup
	for table, transaction := range transactions {
		callers.Go(func() { outcomes[table] = execute(t, store, table, transaction, 0) })
	}
	for countJoined() < len(transactions) {
		runtime.Gosched()
	}
	if beforeSend != nil {
		beforeSend()
	}
	send()
	callers.Wait()
	return outcomes
}

func TestBatchedAppendsKeepTheirOwnGuards(t *testing.T) {
	store := openStore(t, shardtest.StartEtcd(t))
	// The batch is as large as the limits allow. Every third guard fails.
	transactions := make([]*registry.Transaction, 63)
	for table := range transactions {
		transactions[table] = newAppend("", "new")
		for key := range 15 {
			put := registry.KeyValue{Key: fmt.Sprint("log/", key), Value: []byte(strings.Repeat("x", 1080))}
			transactions[table].Puts = append(transactions[table].Puts, put)
		}
		if table%3 == 0 {
			execute(t, store, table, newAppend("", fmt.Sprint("old", table)), lateAttempt)
		}
	}
	outcomes := executeBatch(t, store, transactions, nil)
	for table, actual := range outcomes {
		stored := execute(t, store, table, newAppend("other", ""), lateAttempt)
		expectedHead, expectedKeyCount := "new", 16
		if table%3 == 0 {
			expectedHead, expectedKeyCount = fmt.Sprint("old", table), 0
			if string(actual.Actual.Head) != expectedHead {
				t.Errorf("table %d: the failed guard reports head %q, expected %q", table, actual.Actual.Head, expectedHead)
			}
		}
		if actual.err != nil || actual.Succeeded != (table%3 != 0) || actual.KeyCount != expectedKeyCount ||
			string(stored.Actual.Head) != expectedHead || actual.Revision != stored.Revision {
			t.Errorf("table %d: outcome %+v, stored %+v; expected head %q and %d keys", table, actual, stored, expectedHead, expectedKeyCount)
		}
	}
	if outcomes[1].Revision != outcomes[2].Revision {
		t.Errorf("revisions %d and %d, expected one call to etcd", outcomes[1].Revision, outcomes[2].Revision)
	}
}

// etcd evaluates all guards of a call before its first write, so both would pass in one batch.
func TestSecondAppendOfGroupDoesNotJoinBatch(t *testing.T) {
	store := openStore(t, shardtest.StartEtcd(t))
	var second outcome
	first := executeBatch(t, store, []*registry.Transaction{newAppend("", "first")}, func() {
		second = execute(t, store, 0, newAppend("", "second"), 0)
	})[0]
	if second.err != nil || !second.Succeeded || first.err != nil || string(first.Actual.Head) != "second" {
		t.Fatalf("outcomes %+v and %+v, expected the held append to lose", first, second)
	}
}

func TestLostAnswerLeavesEveryBatchedAppendUnknown(t *testing.T) {
	store := openStore(t, connectThroughCancelingProxy(t))
	transactions := []*registry.Transaction{newAppend("", "a"), newAppend("", "b"), newAppend("absent", "c")}
	for table, actual := range executeBatch(t, store, transactions, nil) {
		repeat := execute(t, store, table, transactions[table], lateAttempt)
		isApplied := repeat.Actual.Equal(transactions[table].GetResultingGuard())
		if actual.err == nil || repeat.err != nil || repeat.Succeeded || isApplied != (table < 2) {
			t.Errorf("table %d: outcome %+v, then %+v; expected an error, and applied %t", table, actual, repeat, table < 2)
		}
	}
}
