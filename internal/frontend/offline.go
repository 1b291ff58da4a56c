package frontend

import (
	"strings"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
)

// These functions tell a tool that fills shards offline where a frontend stores a record, and by which URL it serves it.

// SelectAccountShard returns the shard of a new account.
func SelectAccountShard(thumbprint shardapi.Thumbprint, shardCount int) uint16 {
	return accounts.SelectShard(thumbprint, shardCount)
}

// ResourceURLs contains the URLs of an account and of one of its valid orders.
type ResourceURLs struct{ Account, OrderList, Order, Certificate, LandmarkCertificate string }

// FormatResourceURLs returns the URLs of the CA whose ACME directory is at directoryURL.
func FormatResourceURLs(directoryURL string, account shardapi.AccountID, order shardapi.OrderID) ResourceURLs {
	urls := urlSet{base: strings.TrimSuffix(directoryURL, pathDirectory)}
	return ResourceURLs{
		Account: urls.formatAccount(pathAccount, account), OrderList: urls.formatAccount(pathOrderList, account),
		Order: urls.formatOrder(pathOrder, order), Certificate: urls.formatOrder(pathCertificate, order), LandmarkCertificate: urls.formatOrder(pathLandmark, order),
	}
}
