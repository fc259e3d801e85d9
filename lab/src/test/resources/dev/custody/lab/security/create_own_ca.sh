#!/usr/bin/env bash
# Stands for an operator's own PKI. Writes, in the working directory: an RSA root, an EC intermediate CA, and
# certificates for north-1 (RSA key in PKCS #1) and north-2 (EC key in SEC 1), all with CRLF line endings.
set -euo pipefail

sign_certificate() { # NAME ISSUER EXTENSIONS
  openssl req -new -key "$1-key.pem" -subj "/O=Example/CN=$1" |
    openssl x509 -req -CA "$2-cert.pem" -CAkey "$2-key.pem" -CAcreateserial -days 30 -text \
      -extfile <(echo "$3") -out "$1-cert.pem"
}

openssl req -x509 -newkey rsa:2048 -nodes -subj "/O=Example/CN=root" -keyout root-key.pem -out root-cert.pem
openssl ecparam -name secp384r1 -genkey -out issuer-key.pem
sign_certificate issuer root $'basicConstraints=critical,CA:true\nkeyUsage=critical,keyCertSign'

openssl genrsa -traditional -out north-1-key.pem 2048
openssl ecparam -name prime256v1 -genkey -out north-2-key.pem
for node in north-1 north-2; do
  sign_certificate "$node" issuer \
    $'extendedKeyUsage=serverAuth,clientAuth\nsubjectAltName=IP:127.0.0.1,URI:urn:custody:node:north'
  cat issuer-cert.pem >>"$node-cert.pem"
done
sed -i 's/$/\r/' ./*.pem
