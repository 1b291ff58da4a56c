package admission

// maxMajorityLead bounds the requests of others after which a flood that has ended is forgotten.
const maxMajorityLead = 256

// majorityVote finds the client that sends more than half of the recent requests (the Boyer-Moore algorithm).
type majorityVote struct {
	candidate Client
	lead      int
}

func (v *majorityVote) addRequest(client Client) {
	if v.lead == 0 || client == v.candidate {
		v.candidate, v.lead = client, min(v.lead+1, maxMajorityLead)
	} else {
		v.lead--
	}
}

// isOther reports whether a client other than client has the majority.
func (v *majorityVote) isOther(client Client) bool {
	return v.lead > maxMajorityLead/2 && v.candidate != client
}
