"""What happens to a batch between the API and the replication core."""
