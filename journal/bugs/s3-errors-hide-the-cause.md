# Slips in S3's settings got messages that did not name them

## How it showed
A bucket that did not exist "holds no whole backup". An `http://` endpoint gave "builder error", one with no scheme "Invalid URI", and a key with a
line end "failed to parse header value".

## Cause
The S3 client checks its settings only when it builds a request, and reports a missing bucket as a missing file.

## Fix
The variables are checked when the backup's place is opened, and a message names the variable but never its value. A refusal from S3 gets advice by
its code.

## What was rejected
A missing bucket can't be an error everywhere. `backup create` first looks for a manifest, and SeaweedFS makes a bucket only at its first write.

## Test
`s3::tests::a_slip_names_its_variable_and_shows_no_secret` and `backup::outages::a_refusal_from_s3_names_the_setting_to_check`.
