package s3store

import "testing"

func TestOnlyAWSHostsMayUseInstanceRole(t *testing.T) {
	for host, expected := range map[string]bool{
		"s3.us-east-1.amazonaws.com": true, "s3.cn-north-1.amazonaws.com.cn": true,
		"s3.amazonaws.com.example": false, "notamazonaws.com": false, "127.0.0.1": false,
	} {
		if actual := isAWSHost(host); actual != expected {
			t.Errorf("isAWSHost(%q) = %t, expected %t", host, actual, expected)
		}
	}
}
