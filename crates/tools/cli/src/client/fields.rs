//! `tidemark fields`, and the options for roles that `up` and `init` share with it.

use anyhow::{Result, anyhow};
use tidemark_client::{
    Client, ClientOptions,
    api::{FieldRoles, FieldRolesRequest},
};
use tidemark_core::RoleChange;

use super::output::{Format, table};

#[derive(clap::Args)]
#[command(next_help_heading = "Roles of fields")]
pub struct RoleArgs {
    /// The fields whose words a query may ask for, as in title:miranda [at first: title,citation,judges]
    #[arg(long, value_name = "FIELD,…", value_delimiter = ',')]
    searchable: Option<Vec<String>>,
    /// The field that has a case's name [at first: title]
    #[arg(long, value_name = "FIELD")]
    title_field: Option<String>,
    /// The field that has a case's own citations [at first: citation]
    #[arg(long, value_name = "FIELD")]
    citation_field: Option<String>,
    /// The field that has a case's date [at first: filed]
    #[arg(long, value_name = "FIELD")]
    date_field: Option<String>,
}

impl RoleArgs {
    /// Nothing, if no option was given.
    pub fn request(&self) -> Result<Option<FieldRolesRequest>> {
        // `--searchable ''` names no field.
        let named = |names: &Vec<String>| names.iter().filter(|name| !name.is_empty()).cloned().collect();
        let request = FieldRolesRequest {
            searchable: self.searchable.as_ref().map(named),
            title: self.title_field.clone(),
            citation: self.citation_field.clone(),
            date: self.date_field.clone(),
            ..FieldRolesRequest::default()
        };
        RoleChange::from(request.clone()).check().map_err(|cause| anyhow!(cause))?;
        Ok((request != FieldRolesRequest::default()).then_some(request))
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    roles: RoleArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::new(&args.client)?;
    let roles = match args.roles.request()? {
        Some(request) => client.change_field_roles(&request).await?,
        None => client.field_roles().await?,
    };
    args.format.print(&roles, |FieldRoles { searchable, title, citation, date }| {
        let searchable = &searchable.join(", ");
        let rows = [("searchable", searchable), ("title", title), ("citation", citation), ("date", date)];
        table(["role", "field"], rows.into_iter().map(|(role, field)| [role.into(), field.clone()]))
    })
}
