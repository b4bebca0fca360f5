# make build && docker build -f packaging/kubernetes/Dockerfile -t qshard dist
FROM gcr.io/distroless/static-debian12:nonroot
COPY qshard /usr/bin/qshard
ENTRYPOINT ["/usr/bin/qshard"]
