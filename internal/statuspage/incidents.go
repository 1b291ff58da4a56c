package statuspage

import (
	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

type incident struct {
	Name        string           `json:"name"`
	Size        int              `json:"size"`
	WindowStart int64            `json:"window_start"`
	WindowEnd   int64            `json:"window_end"`
	Samples     []incidentSample `json:"samples"`
}

// incidentSample counts unexpired certificates. One may be both replaced and revoked.
type incidentSample struct {
	Time      int64 `json:"time"`
	Unexpired int   `json:"unexpired"`
	Replaced  int   `json:"replaced"`
	Revoked   int   `json:"revoked"`
}

// fetchIncidents fails while the sequencer has no leader.
func (ca *CA) fetchIncidents() (incidents []incident, _ error) {
	list, err := sequencerapi.ListIncidentHistories.Call(ca.Sequencer, &rpc.Empty{}, nodeapi.StatusTimeout)
	if err != nil {
		return nil, err
	}
	for _, history := range list.Histories {
		window := history.Window
		added := incident{Name: window.IncidentName, Size: window.SetSize, WindowStart: window.WindowStart, WindowEnd: window.WindowEnd}
		for _, sample := range history.Samples {
			counts := sample.Counts
			revokedCount := counts.RevokedReplaced + counts.RevokedUnreplaced
			added.Samples = append(added.Samples, incidentSample{
				Time: sample.Time, Unexpired: counts.Replaced + counts.Uncertain + counts.Unreplaced + revokedCount,
				Replaced: counts.Replaced + counts.RevokedReplaced, Revoked: revokedCount,
			})
		}
		incidents = append(incidents, added)
	}
	return incidents, nil
}
