//! The parts of the OpenAPI document that its derive macros do not produce.

use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{
    ApiKey, ApiKeyValue, Http, HttpAuthScheme, SecurityRequirement, SecurityScheme,
};
use utoipa::openapi::{Components, Object, Paths, Ref, RefOr, Required, Schema, Type};

/// Adds the header and the `Authorization` scheme `Leafsign-Operation` to each change in `paths`.
pub(super) fn declare_operation_header(paths: &mut Paths) {
    let parameter = ParameterBuilder::new()
        .name("Leafsign-Operation")
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some(
            "`TIME_MS:NONCE`, with the time of `GET /v1/time` and a random nonce; attempts with \
             the same value take effect at most once.",
        ))
        .schema(Some(Object::with_type(Type::String)))
        .build();
    let security = ["operation", "bearer"].map(|name| SecurityRequirement::new(name, [""; 0]));
    for item in paths.paths.values_mut() {
        for operation in [&mut item.post, &mut item.patch, &mut item.delete].into_iter().flatten() {
            operation.parameters.get_or_insert_default().push(parameter.clone().into());
            operation.security = Some(security.to_vec());
        }
    }
}

pub(super) fn complete_components(components: &mut Components) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    components.add_security_scheme("bearer", scheme);
    // The type `http` is for the schemes that IANA has registered.
    let header = ApiKey::Header(ApiKeyValue::with_description(
        "Authorization",
        "`Leafsign-Operation TOKEN`, for a change with the header `Leafsign-Operation`. A signer \
         answers 400 and changes nothing if that header is missing",
    ));
    components.add_security_scheme("operation", SecurityScheme::ApiKey(header));
    name_variant_schemas(components);
}

/// Moves each object within a variant of an enum into a schema of its own, such as
/// `AuditRecordBinding`. `openapi-python-client` drops a variant that has one inline.
fn name_variant_schemas(components: &mut Components) {
    let mut named_schemas = Vec::new();
    for (enum_name, schema) in &mut components.schemas {
        let RefOr::T(Schema::OneOf(one_of)) = schema else { continue };
        for variant in &mut one_of.items {
            let RefOr::T(Schema::Object(variant)) = variant else { continue };
            for (tag, content) in &mut variant.properties {
                if matches!(content, RefOr::T(Schema::Object(object)) if !object.properties.is_empty())
                {
                    let name = format!("{enum_name}{}{}", tag[..1].to_uppercase(), &tag[1..]);
                    let reference = Ref::from_schema_name(&name).into();
                    named_schemas.push((name, std::mem::replace(content, reference)));
                }
            }
        }
    }
    components.schemas.extend(named_schemas);
}

/// Raw bytes.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct Binary(#[expect(dead_code, reason = "only the schema is used")] Vec<u8>);
