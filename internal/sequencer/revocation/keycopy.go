package revocation

import (
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
)

const (
	keyCopyTimeout = 5 * time.Second
	// keyCheckInterval paces the comparison with a CA that has every key.
	keyCheckInterval = 2 * time.Second
)

// KeyCopier gives the blocked keys to the cluster's other active CAs, which then revoke their own certificates with those keys.
//
// Every CA copies all of its keys, so the sets converge, and each outlasts the CA that first blocked it. A new leader starts from the first key.
// So does one whose peer reports fewer keys than it has received, which only a restore can cause.
type KeyCopier struct {
	*Config
	// listPeers returns the sequencers of the other active CAs by CA index, and nil for every other CA.
	listPeers func() []rpc.Caller
	// confirmPeers, if not nil, calls done on any goroutine: with nil if listPeers omits no CA that was activated before the call.
	confirmPeers func(done func(error))
	// onProgress is called when HasCopied may have changed.
	onProgress func()
	copies     []*keyCopy // by CA index
	// The first confirmedKeyCount keys were blocked before confirmPeers last succeeded. A CA that is activated later gets them with its first share.
	confirmedKeyCount int
	confirmation      leadertask.Task
}

type keyCopy struct {
	task leadertask.Task
	// The peer has the first keyCount keys.
	keyCount  int
	checkTime time.Duration // monotonic
}

// NewKeyCopier returns an idle copier.
func NewKeyCopier(config *Config, listPeers func() []rpc.Caller, confirmPeers func(done func(error)), onProgress func()) *KeyCopier {
	return &KeyCopier{Config: config, listPeers: listPeers, confirmPeers: confirmPeers, onProgress: onProgress}
}

// HasCopied reports whether every other active CA has the first keyCount keys.
func (k *KeyCopier) HasCopied(keyCount int) bool {
	for caIndex, peer := range k.listPeers() {
		if peer != nil && k.getCopy(caIndex).keyCount < keyCount {
			return false
		}
	}
	return k.confirmPeers == nil || k.confirmedKeyCount >= keyCount
}

func (k *KeyCopier) getCopy(caIndex int) *keyCopy {
	for len(k.copies) <= caIndex {
		k.copies = append(k.copies, new(keyCopy))
	}
	return k.copies[caIndex]
}

// CopyIfDue sends each peer the next keys that it may be missing.
func (k *KeyCopier) CopyIfDue() {
	blocked := k.State.GetEvents().BlockedKeys
	if k.confirmPeers != nil && k.confirmedKeyCount < len(blocked) {
		k.StartTask(&k.confirmation, "confirm the list of active CAs", func(finish func(error)) { k.confirmPeersFor(len(blocked), finish) })
	}
	for caIndex, peer := range k.listPeers() {
		if peer == nil || len(blocked) == 0 {
			continue
		}
		if progress := k.getCopy(caIndex); progress.keyCount < len(blocked) || k.Loop.Monotonic() >= progress.checkTime {
			k.StartTask(&progress.task, "copy blocked keys to another CA", func(finish func(error)) { k.sendKeys(peer, progress, blocked, finish) })
		}
	}
}

// confirmPeersFor asks the cluster, because the replica may have been down during an activation.
func (k *KeyCopier) confirmPeersFor(keyCount int, finish func(error)) {
	k.confirmPeers(func(err error) {
		k.Post(func() {
			if err == nil {
				k.confirmedKeyCount = keyCount
				k.onProgress()
			}
			finish(err)
		})
	})
}

func (k *KeyCopier) sendKeys(peer rpc.Caller, progress *keyCopy, blocked []sequencerapi.Event, finish func(error)) {
	end := min(len(blocked), progress.keyCount+sequencerapi.MaxCopiedKeys)
	request := new(sequencerapi.BlockKeysRequest)
	for _, event := range blocked[progress.keyCount:end] {
		request.Keys = append(request.Keys, *event.BlockedKey)
	}
	sequencerapi.BlockKeys.Go(peer, request, keyCopyTimeout, func(reply *sequencerapi.BlockKeysReply, err error) {
		k.Post(func() {
			if err == nil {
				progress.checkTime = k.Loop.Monotonic() + keyCheckInterval
				progress.keyCount = end
				if reply.KeyCount < end {
					progress.keyCount = 0
				}
				k.onProgress()
			}
			finish(err)
		})
	})
}
