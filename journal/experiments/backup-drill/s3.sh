# shellcheck shell=bash
# Sourced with $work and $port set. Starts SeaweedFS on loopback, with the bucket "claims" and a key for backups.
export AWS_ENDPOINT_URL=http://127.0.0.1:${port:?} AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test

mkdir -p "${work:?}/s3"
[[ -f $work/key ]] || openssl rand -hex 32 >"$work/key"
~/.varve/seaweedfs/bin/weed server -dir="$work/s3" -s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
  -master.volumeSizeLimitMB=256 -volume.max=100 -volume.minFreeSpace=0 -s3.port="$port" -s3.port.iceberg=0 \
  -s3.port.grpc=$((port + 1)) -master.port=$((port + 2)) -master.port.grpc=$((port + 3)) -volume.port=$((port + 4)) \
  -volume.port.grpc=$((port + 5)) -filer.port=$((port + 6)) -filer.port.grpc=$((port + 7)) &>"$work/s3.log" &
trap 'jobs -p | xargs kill -9' EXIT
curl -s --noproxy '*' --retry 60 --retry-delay 1 --retry-connrefused -X PUT --aws-sigv4 aws:amz:us-east-1:s3 \
  --user test:test "$AWS_ENDPOINT_URL/claims" >/dev/null
