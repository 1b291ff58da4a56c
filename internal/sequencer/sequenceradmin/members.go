package sequenceradmin

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// Member is a certificate of an incident.
type Member struct {
	Serial      mtc.Serial
	NotAfter    int64 // Unix seconds
	State       sequencerapi.CertificateState
	Replacement ReplacementState // meaningless for an expired certificate
}

// MemberList contains the certificates of an incident whose entries are retained.
type MemberList struct {
	window       *sequencerapi.RenewalWindow
	pages        []memberPage // ascending
	replacements []ReplacementState
}

type memberPage struct {
	names      *sequencerapi.CertificateNames
	firstIndex uint32 // in MemberList.replacements
}

// ListMembers reads the entries of the incident with window, and then all that may replace them.
// A revoked member still needs a replacement of its own. Otherwise, after a part of an incident is revoked, its
// replacements would count again for the other servers with the same names.
func (c *ReplacementCounter) ListMembers(ctx context.Context, window *sequencerapi.RenewalWindow) (*MemberList, error) {
	list := &MemberList{window: window}
	replacements, err := c.compareNames(ctx, window,
		func(names *sequencerapi.CertificateNames, firstIndex uint32) {
			if len(names.Serials) > 0 {
				kept := &sequencerapi.CertificateNames{Serials: names.Serials, NotAfters: names.NotAfters, States: names.States}
				list.pages = append(list.pages, memberPage{kept, firstIndex})
			}
		})
	slices.SortFunc(list.pages, func(a, b memberPage) int { return cmp.Compare(a.names.Serials[0], b.names.Serials[0]) })
	list.replacements = replacements
	return list, err
}

// All yields the members in ascending order.
func (l *MemberList) All() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for _, page := range l.pages {
			for index, serial := range page.names.Serials {
				if !yield(Member{serial, page.names.NotAfters[index], page.names.States[index], l.replacements[int(page.firstIndex)+index]}) {
					return
				}
			}
		}
	}
}

// Count classifies the members.
func (l *MemberList) Count() (counts sequencerapi.IncidentCounts) {
	for member := range l.All() {
		switch {
		case member.State == sequencerapi.StateExpired:
			counts.Expired++
		case member.State == sequencerapi.StateRevoked && member.Replacement == Replaced:
			counts.RevokedReplaced++
		case member.State == sequencerapi.StateRevoked:
			counts.RevokedUnreplaced++
		case member.Replacement == Replaced:
			counts.Replaced++
		case member.Replacement == Uncertain:
			counts.Uncertain++
		default:
			counts.Unreplaced++
		}
	}
	return counts
}

// PlanRevocation returns one request for each block with a member that matches isSelected. The last one awaits the revocation list.
func (l *MemberList) PlanRevocation(reason int, isSelected func(Member) bool) (requests []RevokeSetsRequest) {
	for member := range l.All() {
		if !isSelected(member) {
			continue
		}
		start := sequencerapi.GetBlockStart(member.Serial)
		if len(requests) == 0 || requests[len(requests)-1].Sets[0].Serials.Start != start {
			requests = append(requests, RevokeSetsRequest{IncidentName: l.window.IncidentName, SetID: l.window.SetID})
		}
		request, partition := &requests[len(requests)-1], sequencerapi.SelectCRLPartition(time.Unix(member.NotAfter, 0))
		index := slices.IndexFunc(request.Sets, func(revoked sequencerapi.RevokedSet) bool {
			return sequencerapi.SelectCRLPartition(time.Unix(revoked.NotAfter, 0)) == partition
		})
		if index < 0 {
			index = len(request.Sets)
			request.Sets = append(request.Sets, sequencerapi.RevokedSet{Serials: sequencerapi.SerialBlock{Start: start}, Reason: reason})
		}
		revoked := &request.Sets[index]
		revoked.Serials.Append(member.Serial)
		revoked.NotAfter = max(revoked.NotAfter, member.NotAfter)
	}
	if len(requests) > 0 {
		requests[len(requests)-1].AwaitsList = true
	}
	return requests
}
