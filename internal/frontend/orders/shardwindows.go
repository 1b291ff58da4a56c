package orders

import (
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/rpc"
)

// shardWindows sends new orders to each shard only as fast as that shard completes them. The later steps of an order do not
// wait here, so a slow shard gets fewer new orders, and finishes those that it has.
type shardWindows struct {
	view    *cluster.View
	windows sync.Map // *shardWindow by shard number

	reductions             prometheus.Counter
	sizes                  *prometheus.GaugeVec
	rejections             *prometheus.CounterVec
	waitTimes, createTimes *prometheus.SummaryVec
}

type shardWindow struct {
	*admission.Window
	size                 prometheus.Gauge
	rejections           prometheus.Counter
	waitTime, createTime prometheus.Observer
}

func newShardWindows(view *cluster.View, registerer prometheus.Registerer) *shardWindows {
	factory, labels := promauto.With(registerer), []string{"shard"}
	return &shardWindows{
		view:        view,
		reductions:  factory.NewCounter(prometheus.CounterOpts{Name: "mtca_admission_congestion_total", Help: "Reductions of the window of a congested shard."}),
		sizes:       factory.NewGaugeVec(prometheus.GaugeOpts{Name: "mtca_admission_window_size", Help: "New orders that a shard may have in progress."}, labels),
		rejections:  factory.NewCounterVec(prometheus.CounterOpts{Name: "mtca_admission_window_refused_total", Help: "New orders that a shard's window has rejected."}, labels),
		waitTimes:   factory.NewSummaryVec(prometheus.SummaryOpts{Name: "mtca_admission_window_wait_seconds", Help: "Wait of new orders for a shard's window."}, labels),
		createTimes: factory.NewSummaryVec(prometheus.SummaryOpts{Name: "mtca_admission_window_call_seconds", Help: "Latency of the calls within a shard's window."}, labels),
	}
}

func (s *shardWindows) getWindow(shard uint16) *shardWindow {
	found, ok := s.windows.Load(shard)
	if !ok {
		label := strconv.Itoa(int(shard) + 1)
		found, _ = s.windows.LoadOrStore(shard, &shardWindow{
			Window: admission.NewWindow(), size: s.sizes.WithLabelValues(label), rejections: s.rejections.WithLabelValues(label),
			waitTime: s.waitTimes.WithLabelValues(label), createTime: s.createTimes.WithLabelValues(label),
		})
	}
	return found.(*shardWindow)
}

// createOrder calls shardapi.CreateOrder. Only the first call of a request waits for the window.
func (s *shardWindows) createOrder(ctx *call.Context, request *shardapi.CreateOrderRequest) (*shardapi.OrderReply, error) {
	shard := request.Order.ID.Shard()
	window := s.getWindow(shard)
	if ctx.HasPassedWindow {
		window.Add()
	} else {
		arrivalTime := time.Now()
		ctx.HasPassedWindow = window.Acquire(ctx.Work.Client, int64(len(request.Order.Identifiers)), ctx.GetLongPollTime())
		window.waitTime.Observe(time.Since(arrivalTime).Seconds())
		if !ctx.HasPassedWindow {
			window.rejections.Inc()
			return nil, call.NewUnavailable("the shard for these names is overloaded")
		}
	}
	if ca, err := s.view.SelectIssuer(s.view.Load(), request.Order.Identifiers[0]); err == nil {
		request.CAIndex = ca.Index
	}
	startTime := time.Now()
	reply, err := shardapi.CreateOrder.Call(s.view.GetShard(shard), request, ctx.GetTimeout())
	result := admission.CallSkipped
	switch {
	case errors.Is(err, rpc.ErrUnavailable), errors.Is(err, rpc.ErrOverloaded):
		result = admission.CallFailed
	case err == nil && reply.State != nil:
		result = admission.CallCompleted
	}
	size, isReduced := window.Release(startTime, result)
	window.createTime.Observe(time.Since(startTime).Seconds())
	window.size.Set(float64(size))
	if isReduced {
		s.reductions.Inc()
	}
	return reply, err
}
